// What a Byzantine member can do to the gRPC stream, beyond the faults of submit.test.js.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import { Client, Sender, verifyPreconfirmation } from "@larkspur/sdk";

import { confirms, freezes, group, inTurn, refuses, repeats, serve, signal } from "./fakes-grpc.js";
import { committees, vector, vectors } from "./vectors.js";

const committee = committees.of_4;
const good = verifyPreconfirmation(committee, vector("preconfirmations", "with its transaction"));

async function clientOf(t, behaviours, options = {}) {
  const { urls, ...seen } = await serve(t, ...behaviours);
  const client = new Client(committee, { memberUrls: urls, hedgeAfterMs: 60_000, ...options });
  t.after(() => client.close());
  return { client, ...seen };
}

const refusal = { code: "stalled" };
const [entry] = group(good, 0).entries;
const EMPTY_ANSWERS = {
  nothing: {},
  "a refusal of nothing": { refused: [{ refusal }] },
  "a confirmation of nothing": { confirmed: [group(good)] },
  "a number never sent": { refused: [{ numbers: [7], refusal }] },
  "a bloated refusal": {
    refused: [{ numbers: [0], refusal: { ...refusal, message: "a".repeat(4 << 20) } }],
  },
  "a path of the wrong length": {
    confirmed: [{ ...group(good), entries: [{ ...entry, path: entry.path.subarray(0, -1) }] }],
  },
  "another slot": {
    confirmed: [{ ...group(good), entries: [{ ...entry, entry: entry.entry ^ 1 }] }],
  },
};

for (const [name, response] of Object.entries(EMPTY_ANSWERS)) {
  test(`a stream that answers with ${name} is ended`, async (t) => {
    const cancelled = signal();
    const attack = (call) => repeats(response)(call.on("cancelled", cancelled.resolve));
    const { client, calls } = await clientOf(t, [attack, confirms(good)]);
    assert.deepEqual((await client.submit(good.transaction)).preconfirmation, good);
    assert.deepEqual(calls, [0, 1]);
    await cancelled.promise;
  });
}

test("a member that falls silent is left long before hedgeAfterMs", async (t) => {
  const behaviours = [inTurn(confirms(good), freezes), confirms(good)];
  const { client, calls } = await clientOf(t, behaviours, { hedgeAfterMs: 10_000 });
  await client.submit(good.transaction);
  assert.equal((await client.submit(good.transaction, { timeoutMs: 9_000 })).status, "confirmed");
  assert.deepEqual(calls, [0, 0, 1]);
});

test("a member that sends heartbeats is waited for", async (t) => {
  const beatsThenConfirms = async (call, number) => {
    if (call.metadata.get("larkspur-heartbeats").length === 0) return;
    for (let beat = 0; beat < 30; beat++) {
      await setTimeout(100);
      call.write({});
    }
    confirms(good)(call, number);
  };
  const behaviours = [inTurn(confirms(good), beatsThenConfirms), confirms(good)];
  const { client, calls } = await clientOf(t, behaviours, { hedgeAfterMs: 10_000 });
  await client.submit(good.transaction);
  assert.equal((await client.submit(good.transaction)).status, "confirmed");
  assert.deepEqual(calls, [0, 0]);
});

test("one false proof in a group confirms none of it", async (t) => {
  const both = (call, number) => number === 1 && call.write({ confirmed: [group(good, 0, 1)] });
  const { client } = await clientOf(t, [both, refuses("oversized"), refuses("oversized")]);
  const outcomes = [good.transaction, new Sender().sign(committee, "mine")].map((each) =>
    client.submit(each),
  );
  assert.deepEqual(
    (await Promise.all(outcomes)).map(({ status }) => status),
    ["refused", "refused"],
  );
});

test("a bad signature is left out of the pre-confirmation of its id", async (t) => {
  const { client } = await clientOf(t, [confirms(good)]);
  const { bytes } = good.transaction;
  const forged = { ...good.transaction, bytes: bytes.with(-1, bytes.at(-1) ^ 1) };
  const { preconfirmation } = await client.submit(forged);
  assert.equal(preconfirmation.transaction, undefined);
  assert.deepEqual(verifyPreconfirmation(committee, preconfirmation.bytes), preconfirmation);
});

test("a late answer to an aborted submission leaves the stream open", async (t) => {
  const controller = new AbortController();
  const late = (call) => call.write({ confirmed: [group(good, 0, 1)] });
  const { client, calls } = await clientOf(t, [inTurn(() => controller.abort(), late)]);
  const aborted = client.submit(good.transaction, { signal: controller.signal });
  const other = client.submit(good.transaction);
  await assert.rejects(aborted);
  assert.deepEqual([(await other).status, calls], ["confirmed", [0, 0]]);
});

test("what a member does not read is not kept for it", async (t) => {
  let stalled;
  const reading = signal();
  const stopsReading = (call) => {
    stalled ??= call.pause();
    reading.resolve();
  };
  const { client, calls } = await clientOf(t, [inTurn(stopsReading, refuses("overloaded"))]);
  // It is never answered, and so keeps the stream open.
  const controller = new AbortController();
  const first = client.submit(good.transaction, { signal: controller.signal });
  await reading.promise;
  const large = new Sender().sign(committee, new Uint8Array(committee.parameters.maxPayloadBytes));
  const count = Math.ceil((128 << 20) / large.bytes.length);
  await Promise.all(Array.from({ length: count }, () => client.submit(large, { timeoutMs: 500 })));

  // Once the member reads again, a later transaction shows that it has had all that was kept.
  stalled.resume();
  await client.submit(good.transaction, { timeoutMs: 5_000 });
  assert.ok(calls.length > 2 && calls.length < count / 2, `${calls.length} of ${count} were sent`);
  controller.abort();
  await assert.rejects(first);
});

test("a program that never closes its client still exits", async (t) => {
  const { urls } = await serve(t, refuses("oversized"));
  const program = `
    import { Client, Committee, Sender } from "@larkspur/sdk";
    const committee = Committee.parse(process.argv[1]);
    const client = new Client(committee, { memberUrls: [process.argv[2]] });
    console.log((await client.submit(new Sender().sign(committee, ""))).status);`;
  const flags = [
    "--input-type=module",
    "-e",
    program,
    JSON.stringify(vectors.committees.of_4),
    urls[0],
  ];
  const { stdout } = await promisify(execFile)(process.execPath, flags, { timeout: 60_000 });
  assert.equal(stdout, "refused\n");
});
