// A client that pinned the first committee file, while the committee changes.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  Client,
  Committees,
  ForkError,
  Ledger,
  Order,
  SafetyViolation,
  Sender,
  SettledElsewhere,
  verifyCertifiedHeader,
  verifyEvidence,
  verifyPreconfirmation,
  Wallet,
} from "@larkspur/sdk";

import { Epochs } from "../dist/epochs.js";
import { ed25519Signer } from "../dist/node/primitives.js";
import { decodeFile } from "../dist/proof/codec.js";
import { hash, tagged } from "../dist/proof/crypto.js";
import { readFinalRound } from "../dist/proof/settlement.js";
import { within } from "../dist/time.js";
import { AT, story } from "./epoch-story.js";
import { epochVector, keyVectors, trusted } from "./epoch-vectors.js";
import * as grpc from "./fakes-grpc.js";
import { answers, base64, confirms, freezes, refuses, serve } from "./fakes.js";

/**
 * The ledger, and one server for all of each epoch's members. `knows` says how many closing proofs
 * the ledger and the first members have, or `"old"` for a release that serves none.
 */
async function network(t, knows, first = refuses("shutting_down")) {
  const closings = (count, otherwise) => (response, url) => {
    if (url.pathname.endsWith("/v1/epochs")) {
      if (count === "old") return refuses("unknown_path")(response);
      // One at a time, so that the client has to ask again.
      const page = world.closings.slice(0, count)[url.searchParams.get("after") - 1];
      return answers({ closing_proofs: base64(page ?? []) })(response);
    }
    otherwise(response, url, world);
  };
  const { urls, calls } = await serve(
    t,
    closings(knows.ledger, (response) =>
      answers({ stage: "posted", proof: base64(world.preconfirmation) })(response),
    ),
    closings(knows.members, first),
    closings(knows.members, first),
    closings(knows.members, confirmsOrFeeds(8)),
  );
  const world = story(urls[0], (epoch, seat) => `${urls[epoch]}/${seat}`);
  const all = new Committees(world.pinned, Buffer.concat(world.closings));
  return { ...world, urls, calls, proof: verifyPreconfirmation(all, world.preconfirmation) };
}

const confirmsOrFeeds = (last) => (response, url, world) => {
  if (!url.pathname.endsWith("/v1/feed")) {
    const answer = { preconfirmation: base64(world.preconfirmation) };
    return answers(url.pathname.endsWith("/v1/submissions") ? [answer] : answer)(response);
  }
  for (const batch of world.batches.slice(url.searchParams.get("height") - 1, last)) {
    const line = {
      type: "batch",
      batch: base64(batch),
      certified_header: base64(batch.subarray(0, 390)),
    };
    response.write(`${JSON.stringify(line)}\n`);
  }
};

async function epochsFed(client, options) {
  const epochs = [];
  for await (const { header } of client.follow({ fromHeight: 1n, ...options })) {
    if (epochs.push(Number(header.epoch)) === 8) return epochs;
  }
}

for (const [source, knows] of Object.entries({
  "the ledger": { ledger: 2, members: "old" },
  "retired members": { ledger: "old", members: 2 },
})) {
  test(`a submission finds the newest members through ${source}`, async (t) => {
    const { pinned, proof, calls } = await network(t, knows);
    const client = new Client(pinned);
    const { preconfirmation } = await client.submit(proof.transaction);
    assert.deepEqual([preconfirmation, client.committee.epoch], [proof, 3n]);
    assert.ok(calls.includes(3));
    const streamed = await new Client(pinned).stream(new Sender()).submit(proof.transaction);
    assert.deepEqual(streamed.preconfirmation, proof);
  });
}

for (const name of ["a closing header's child in its epoch", "the same, early"]) {
  test(`a false pre-confirmation above a closing header names its signers: ${name}`, async (t) => {
    const settled = epochVector("settlement_proofs", "of the third epoch");
    const finalRound = decodeFile("LKSP", settled, (reader) => {
      readFinalRound(reader);
      return [reader.since(5), reader.take(reader.left)][0];
    });
    const { urls } = await serve(t, (response, url) => {
      const body = {
        "/v1/epochs": { closing_proofs: base64(Buffer.concat(world.closings)) },
        "/v1/settlements": { final_round: base64(finalRound), header_paths: [base64([0])] },
        "/v1/status": { settled: { final_round: base64(finalRound) } },
      }[url.pathname];
      if (url.pathname === "/v1/feed") return confirmsOrFeeds(8)(response, url, world);
      return (body ? answers(body) : refuses("not_found"))(response);
    });
    const world = story(urls[0], (_, seat) => `${urls[0]}/${seat}`);
    const held = verifyPreconfirmation(world.pinned, epochVector("preconfirmations", name));
    const ledger = new Ledger(world.pinned, urls[0]);
    for (const call of [() => ledger.waitHonoured(held), () => ledger.settle([held])]) {
      const error = await call().then(assert.fail, (error) => error);
      assert.ok(error instanceof SafetyViolation, error);
      const { culprits } = verifyEvidence(world.pinned, error.evidence);
      assert.ok(culprits.length > world.pinned.maxFaulty);
    }
  });
}

for (const ledgerMs of [300, Infinity]) {
  test(`no certificate is accepted before the ledger has had a second (${ledgerMs} ms)`, async (t) => {
    const { pinned, proof, urls } = await network(t, { ledger: "old", members: 2 });
    let answered;
    const slow = (response) =>
      setTimeout(() => (answered++, answers({ closing_proofs: "" })(response)), ledgerMs);
    const [ledgerUrl] = (await serve(t, ledgerMs === Infinity ? freezes : slow)).urls;
    for (const call of [
      async (client) => (await client.submit(proof.transaction)).preconfirmation,
      (client) => client.lookup(proof.id),
      async (client) => (await client.follow({ fromHeight: 1n }).next()).value,
    ]) {
      const [options, beganMs] = [
        { memberUrls: [urls[3]], ledgerUrl, httpOnly: true },
        performance.now(),
      ];
      answered = 0;
      assert.ok(await call(new Client(pinned, options)));
      assert.ok(answered > 0 || performance.now() - beganMs >= 990);
    }
  });
}

test("a member that answers in a new epoch supplies the closing proofs", async (t) => {
  const { pinned, proof, urls } = await network(t, { ledger: "old", members: 2 });
  const client = new Client(pinned, { memberUrls: [urls[3]] });
  assert.deepEqual(await client.lookup(proof.id), proof);
  assert.deepEqual(
    await epochsFed(new Client(pinned, { memberUrls: [urls[3]] }), { headersOnly: true }),
    [1, 1, 1, 2, 2, 2, 3, 3],
  );
});

test("an epoch that nobody can prove is not believed", async (t) => {
  const { pinned, proof, urls } = await network(t, { ledger: "old", members: 1 });
  const client = new Client(pinned, { memberUrls: [urls[3]], httpOnly: true });
  const outcome = await client.submit(proof.transaction, { timeoutMs: 2_000 });
  assert.equal(outcome.status, "unknown");
  assert.match(outcome.refusal.message, /closing proofs from epoch 2 on are needed/);
});

test("a feed learns from its batches, and moves, though no server gives closing proofs", async (t) => {
  const knows = { ledger: "old", members: "old" };
  const { pinned, calls } = await network(t, knows, confirmsOrFeeds(6));
  assert.deepEqual(await epochsFed(new Client(pinned)), [1, 1, 1, 2, 2, 2, 3, 3]);
  assert.ok(calls.includes(3));
});

test("the ledger supplies the closing proofs for its own answers", async (t) => {
  const { pinned, proof } = await network(t, { ledger: 2, members: "old" });
  assert.deepEqual((await new Ledger(pinned).inclusion(proof.id)).position, proof.position);
});

test("the ledger's closing proof stops a client whose rival names another ledger", async (t) => {
  const { pinned, proof, urls } = await network(t, { ledger: 2, members: "old" });
  const fooled = new Committees(pinned, story(urls[1], () => urls[1]).closings[0]);
  const client = new Client(fooled, { memberUrls: [urls[1]] });
  const names = (error) =>
    error instanceof ForkError && verifyEvidence(fooled, error.evidence).culprits.length === 3;
  await assert.rejects(epochsFed(client), names);
  await assert.rejects(client.submit(proof.transaction), names);
  await assert.rejects(client.refreshCommittees(), names);
});

test("a client that has seen rival closing proofs checks none of the ledger's proofs", async (t) => {
  const { pinned, urls } = await network(t, { ledger: 2, members: "old" });
  const till = new Ledger(new Committees(pinned, story(urls[1], () => urls[1]).closings[0]));
  const unsigned = Buffer.concat([Buffer.from("LKFP\x02"), Buffer.alloc(325)]);
  await assert.rejects(till.verify(unsigned), ForkError);
  await assert.rejects(till.verifyPayment(unsigned, { sender: null, payload: "" }), ForkError);
});

test("a false ledger's answer does not keep a client from the true one", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval", "Date"], now: Date.now() });
  const { urls, calls } = await serve(
    t,
    (response) =>
      calls.filter((server) => server === 0).length === 1
        ? refuses("shutting_down")(response)
        : answers({ closing_proofs: base64(world.closings[0]) })(response),
    answers({ closing_proofs: "" }),
  );
  const world = story(urls[0], () => urls[1]);
  const fooled = new Committees(world.pinned, story(urls[1], () => urls[1]).closings[0]);
  const epochs = new Epochs(fooled, undefined);
  epochs.watchLedger();
  // Half an hour in all, and an answer is good for a whole one.
  for (let polls = 0; polls < 180 && !fooled.rivals; polls++) {
    // Checking closing proofs can block for so long that the server closes a kept connection.
    await (await fetch(urls[1], { headers: { connection: "close" } })).text();
    t.mock.timers.tick(10_000);
  }
  assert.throws(() => epochs.throwIfStopped(), ForkError);
});

test("a ledger that has moved is found through the members", async (t) => {
  const member = (response, url) => {
    const page = world.closings.slice(url.searchParams.get("after") - 1);
    answers({ closing_proofs: base64(Buffer.concat(page)) })(response);
  };
  const moved = (response) =>
    answers({ stage: "posted", proof: base64(world.preconfirmation) })(response);
  const { urls } = await serve(t, (response) => response.destroy(), member, moved);
  const world = story(urls[0], (_, seat) => `${urls[1]}/${seat}`, urls[2]);
  const all = new Committees(world.pinned, Buffer.concat(world.closings));
  const { id } = verifyPreconfirmation(all, world.preconfirmation);
  assert.equal((await new Ledger(world.pinned).inclusion(id)).stage, "posted");
});

for (const members of [2, "old"]) {
  test(`a frozen server does not hold up a large payment (members: ${members})`, async (t) => {
    t.mock.method(AbortSignal, "timeout", () => new AbortController().signal);
    const [{ pinned }, { urls }] = [await network(t, { members }), await serve(t, freezes)];
    const client = new Client(pinned, { ledgerUrl: urls[0] });
    client.submit = () => Promise.reject(new Error("it was sent"));
    // Only the members can say whether the limit has been raised.
    const [sender, payload] = [new Sender(), new Uint8Array(65_537)];
    const fields = { network: pinned.network, name: "k", deadlineMs: Date.now() + 60_000, payload };
    const paying = new Wallet(client, sender).pay(
      new Order({ sender: sender.publicKey, ...fields }),
    );
    await assert.rejects(within(30_000, paying), /it was sent/);
  });
}

for (const isLedgerUp of [true, false]) {
  test(`retired keys do not fool an online till with an old file (ledger: ${isLedgerUp})`, async (t) => {
    const { pinned, batches } = await network(t, { ledger: 2, members: isLedgerUp ? "old" : 2 });
    const proof = epochVector("preconfirmations", "of the first epoch");
    proof.set(batches[0].subarray(0, 390), 5);
    const held = verifyPreconfirmation(pinned, proof);
    const till = new Ledger(pinned, isLedgerUp ? undefined : "http://127.0.0.1:0");
    const sell = (settle) => {
      till.settle = settle;
      return till.verifyPayment(proof, { sender: null, payload: held.transaction.payload });
    };
    const contradicted = () => Promise.reject(new SafetyViolation(held, new Uint8Array()));
    await assert.rejects(sell(contradicted), { code: "mismatch" });
    await assert.rejects(
      sell(async () => [undefined]),
      { code: "pending" },
    );
    assert.deepEqual((await sell(async () => ["a proof"])).position, held.position);
  });
}

test("a till that times its checks out sells while the ledger is silent", async (t) => {
  const { pinned, closings, proof } = await network(t, { ledger: 2, members: 2 });
  const { urls } = await serve(t, () => {});
  const till = new Ledger(new Committees(pinned, Buffer.concat(closings)), urls[0]);
  const sell = (options) =>
    till.verifyPayment(proof.bytes, { sender: null, payload: proof.transaction.payload }, options);
  await assert.rejects(sell({ timeoutMs: 1 }), { name: "Refusal" });
  await assert.rejects(sell({ signal: AbortSignal.abort() }), { name: "AbortError" });
  assert.deepEqual((await sell()).position, proof.position);
  assert.deepEqual((await sell({ timeoutMs: 1 })).position, proof.position);
});

for (const httpOnly of [false, true]) {
  test(`a confirmation from before the pinned epoch is only the members' word (${httpOnly})`, async (t) => {
    const old = verifyPreconfirmation(
      trusted("1"),
      epochVector("preconfirmations", "of the first epoch"),
    );
    const fakes = httpOnly ? { serve, confirms } : grpc;
    const { urls } = await fakes.serve(t, fakes.confirms(old), fakes.confirms(old));
    const [ledgerUrl] = (await serve(t, refuses("unknown_path"))).urls;
    const client = new Client(trusted("3"), { memberUrls: urls, ledgerUrl, httpOnly });
    t.after(() => client.close());
    const { status, refusal } = await client.submit(old.transaction);
    assert.deepEqual([status, refusal.code], ["unknown", "already_sequenced"]);
  });
}

test("a round by a retired key does not stop a feed", async (t) => {
  const certified = Buffer.from(keyVectors.verifiers.keys_1_to_2.closing_proofs, "hex").subarray(
    5,
    5 + AT.data,
  );
  const { logTimeMs } = verifyCertifiedHeader(trusted("keys_1"), certified).header;
  const genuine = keyVectors.final_rounds.find(({ name }) => name.endsWith("by the retired key"));
  // It settles an earlier height at this header's time.
  const header = Buffer.from(genuine.hex, "hex").subarray(0, -64);
  header.writeBigUInt64BE(logTimeMs, header.length - 8);
  const message = tagged("round", Buffer.from(hash("round", header), "hex"));
  const forged = Buffer.concat([header, ed25519Signer(Buffer.alloc(32, 255)).sign(message)]);
  const lines = [
    { type: "round", final_round: base64(forged) },
    { type: "batch", certified_header: base64(certified) },
  ];
  const member = (response, { pathname }) =>
    pathname === "/v1/feed"
      ? response.write(lines.map((it) => `${JSON.stringify(it)}\n`).join(""))
      : refuses("unknown_path")(response);
  const { urls } = await serve(t, member);
  const first = (name) => {
    const client = new Client(trusted(name).copy(), { memberUrls: urls, ledgerUrl: urls[0] });
    const feed = client.follow({ fromHeight: 3n, headersOnly: true });
    return feed.next().finally(() => feed.return());
  };
  await assert.rejects(first("keys_1"), SettledElsewhere);
  assert.equal((await first("keys_1_to_2")).value.header.height, 3n);
});
