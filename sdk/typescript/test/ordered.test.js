// Streams, against a real committee and against scripted members.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { Client, Committee, Refusal, Sender, verifyPreconfirmation } from "@larkspur/sdk";

import { CopyBudget } from "../dist/copies.js";
import { OrderedStream } from "../dist/ordered.js";
import { confirms, freezes, refuses, serve } from "./fakes-grpc.js";
import { startNetwork } from "./network.js";
import { committees, vector } from "./vectors.js";

const sender = new Sender();
const said = ({ status, refusal }) => (refusal ? `${status} ${refusal.code}` : status);

async function connect(t, options = {}) {
  const network = await startNetwork();
  t.after(network.stop);
  const committee = Committee.parse(network.committeeText);
  const client = new Client(committee, { memberUrls: network.members, ...options });
  t.after(() => client.close());
  return { network, committee, client };
}

async function assertIsTheLog(client, sent) {
  const ids = [];
  for await (const { entries = [] } of client.follow({ fromHeight: 1n })) {
    ids.push(...entries.map(({ transaction }) => transaction.id));
    if (ids.length >= sent.length) break;
  }
  assert.ok(
    sent.every(({ id }, index) => id === ids[index]),
    "the log is not the stream",
  );
}

for (const fault of ["kill", "freeze"]) {
  test(`thousands in flight keep their order through a ${fault} of their member`, async (t) => {
    const { network, client } = await connect(t, { hedgeAfterMs: 5000 });
    const stream = client.stream(sender);
    const sent = Array.from({ length: 12_000 }, () => stream.sign("order"));
    const pending = [];
    for (const transaction of sent) {
      await client.ready();
      if (pending.push(stream.submit(transaction)) === sent.length / 2) {
        await pending[0];
        network[fault](0);
      }
    }
    assert.deepEqual(new Set((await Promise.all(pending)).map(said)), new Set(["confirmed"]));
    await assertIsTheLog(client, sent);
  });
}

test("over HTTP, and with more than maxInFlight, a stream keeps its order", async (t) => {
  const { committee, client } = await connect(t, { httpOnly: true, maxInFlight: 2 });
  const stream = client.stream(sender);
  const largest = new Uint8Array(committee.parameters.maxPayloadBytes);
  const sent = ["a", "b", largest, "d", "e"].map((payload) => stream.sign(payload));
  const named = [undefined, sent[0].id, undefined, sent[2].id, sent[3].id];
  assert.deepEqual(
    sent.map(({ after }) => after),
    named,
  );
  await Promise.all(sent.map((transaction) => stream.submit(transaction)));
  await assertIsTheLog(client, sent);
  await client.ready();
});

test("over HTTP, a stream sends many in each request, and keeps their order", async (t) => {
  const { client } = await connect(t, { httpOnly: true });
  const stream = client.stream(sender);
  const sent = Array.from({ length: 1_200 }, (_, n) => stream.sign(`${n}`));
  const outcomes = await Promise.all(sent.map((transaction) => stream.submit(transaction)));
  const heights = new Set(outcomes.map((it) => it.preconfirmation.certified.header.height));
  assert.ok(heights.size < sent.length / 10, `they took ${heights.size} batches`);
  await assertIsTheLog(client, sent);
});

test("a stream breaks at a predecessor that was never sent, and sends nothing more", async (t) => {
  const { committee, client } = await connect(t, { hedgeAfterMs: 30_000 });
  let stream = client.stream(sender);
  const [buy, cancel, plain] = [
    stream.sign("buy"),
    stream.sign("cancel"),
    sender.sign(committee, ""),
  ];
  const outcomes = await Promise.all([stream.submit(cancel), stream.submit(plain)]);
  outcomes.push(await stream.submit(plain));
  assert.deepEqual(outcomes.map(said), Array(3).fill("refused out_of_order"));
  assert.ok(stream.isBroken);
  stream = client.stream(sender);
  await Promise.all([stream.submit(buy), stream.submit(cancel)]);
  await assertIsTheLog(client, [buy, cancel]);
});

const proof = verifyPreconfirmation(
  committees.of_4,
  vector("preconfirmations", "with its transaction"),
);

async function scripted(t, ...behaviours) {
  const { urls, calls } = await serve(t, ...behaviours);
  const client = new Client(committees.of_4, { memberUrls: urls });
  t.after(() => client.close());
  return { client, calls };
}

for (const code of ["bad_signature", "out_of_order", "overloaded", "pending", undefined]) {
  test(`one member that says ${code ?? "nothing"} cannot break a stream`, async (t) => {
    const { client } = await scripted(t, code ? refuses(code) : freezes, confirms(proof));
    assert.equal(said(await client.stream(sender).submit(proof.transaction)), "confirmed");
  });
}

test("silence ends at the timeout, and nobody is said to have taken anything", async (t) => {
  const { client } = await scripted(t, freezes, freezes);
  const stream = client.stream(sender, { timeoutMs: 300 });
  const outcomes = await Promise.all([
    stream.submit(stream.sign("a")),
    stream.submit(stream.sign("b")),
    stream.submit(proof.transaction),
    client.submit(proof.transaction, { timeoutMs: 300 }),
  ]);
  const unknown = "unknown unreachable";
  assert.deepEqual(outcomes.map(said), [unknown, unknown, "refused out_of_order", unknown]);
});

/** A stream of 300 transactions, whose calls the test answers by hand. */
function answeredByHand() {
  const asked = [];
  const call = (_url, _transaction, fallSilent) => ({
    result: new Promise((confirm, refuse) => asked.push({ confirm, refuse, fallSilent })),
    cancel() {},
  });
  const nextAsked = async () => {
    while (asked.length === 0) await setImmediate();
    return asked.splice(0);
  };
  const members = {
    urls: ["a"],
    all: ["a"],
    weakQuorum: 2,
    hedgeAfterMs: 30_000,
    demote() {},
    onConfirmed() {},
    onTrouble() {},
    mayCopy: () => true,
  };
  const slots = { tryAcquire: () => true, release() {} };
  const limits = { maxInFlight: 1000, keepsOrder: () => true };
  const carrier = { committee: committees.of_4, members, slots, call, ...limits };
  const stream = new OrderedStream(carrier, sender, 30_000);
  const outcomes = Array.from({ length: 300 }, () => stream.submit(stream.sign("")));
  return { members, nextAsked, outcomes };
}

test("a stream is not slowed by the refusal of a copy that it has left behind", async () => {
  const { nextAsked, outcomes } = answeredByHand();
  const first = await nextAsked();
  first[0].refuse(new Refusal("overloaded", ""));
  const window = await nextAsked();
  first.at(-1).refuse(new Refusal("out_of_order", ""));
  for (const { confirm } of window) confirm(proof);
  const next = await nextAsked();
  assert.deepEqual([window.length, next.length], [150, 150]);
  for (const { confirm } of next) confirm(proof);
  await Promise.all(outcomes);
});

test("a call that is lost in a pause does not release a stream's backlog", async () => {
  const { members, nextAsked, outcomes } = answeredByHand();
  members.urls.push("b");
  (await nextAsked())[0].fallSilent();
  const probes = await nextAsked();
  members.urls = ["c"];
  for (const { refuse } of probes) refuse(new Refusal("unreachable", ""));
  const again = await nextAsked();
  for (const { confirm } of again) confirm(proof);
  assert.deepEqual([probes.length, again.length], [64, 64]);
  for (const { confirm } of await nextAsked()) confirm(proof);
  await Promise.all(outcomes);
});

for (const how of ["a stream", "plain submissions"]) {
  test(`${how} whose uplink pauses does not fill it with copies`, async (t) => {
    const { client, calls } = await scripted(t, freezes, freezes, freezes, freezes);
    const [stream, backlog] = [client.stream(sender, { timeoutMs: 4000 }), 1000];
    const transactions = Array.from({ length: backlog }, () => stream.sign(""));
    const submit = (each) =>
      how === "a stream" ? stream.submit(each) : client.submit(each, { timeoutMs: 4000 });
    await Promise.all(transactions.map(submit));
    assert.ok(calls.length < 2.1 * backlog, `it sent ${calls.length}`);
  });
}

test("a busy stream with a lifetime of a second holds nothing back", async (t) => {
  const { client } = await scripted(t, freezes);
  t.mock.timers.enable({ apis: ["Date"], now: 1_000_000 });
  const stream = client.stream(sender, { lifetimeMs: 1000 });
  let previous = stream.sign("");
  for (let count = 0; count < 300; count++) {
    t.mock.timers.tick(7);
    const next = stream.sign("");
    assert.equal(next.after, previous.id);
    assert.ok(next.expiryMs < Date.now() + 1600);
    previous = next;
  }
  t.mock.timers.tick(600);
  assert.equal(stream.sign("").expiryMs, BigInt(Date.now() + 1000));
});

test("congestion keeps no backlog at a frozen member, and one slow member does not prolong it", () => {
  const [frozen, slow] = [new CopyBudget(), new CopyBudget()];
  const allowed = (budget, holders, nowMs) =>
    Array.from({ length: 1000 }).filter(() => budget.take(holders, 1, nowMs)).length;
  for (const budget of [frozen, slow]) assert.equal(allowed(budget, ["a", "b"], 0), 16);
  frozen.onConfirmed("b", 100);
  assert.equal(allowed(frozen, ["a"], 300), 1000);
  for (let nowMs = 1000; nowMs < 7000; nowMs += 1000) {
    slow.onConfirmed("a", nowMs);
    assert.equal(allowed(slow, ["a"], nowMs) === 1000, nowMs >= 5000);
  }
});
