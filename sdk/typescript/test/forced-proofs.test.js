// Look-ups of forced transactions, against a scripted Ethereum node and follower.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Committee, Committees, Ledger, Sender, verifySettlementProof } from "@larkspur/sdk";

import { EthereumNode } from "../dist/ethereum.js";
import { verifyInbox } from "../dist/proof/settlement.js";
import { answers, base64, freezes, refuses, serve, signal } from "./fakes.js";
import { fromHex } from "./vectors.js";

const vectors = JSON.parse(
  readFileSync(new URL("../../../docs/spec/ethereum-vectors.json", import.meta.url), "utf8"),
);
const committee = Committee.parse(JSON.stringify(vectors.committee));
const word = (value) => value.toString(16).padStart(64, "0");
const [{ hex, round_digest: digest }] = vectors.inboxes;
const forced = verifyInbox(committee, fromHex(hex), digest).transactions;
const closed = `0x${word(32)}${word(216)}${hex.slice(0, 2 * 216).padEnd(448, "0")}`;
const settled = verifySettlementProof(committee, fromHex(vectors.settlement_proofs[0].hex), digest);
// Round 1 spans blocks 0 to 63, and these have its transactions.
const [LAST_BLOCK, FORCED_IN] = [63, [1, 9, 20]];

/** Round 1 is final. `refuse` may give another behaviour for a search of `Forced` events. */
const scriptedNode = (slotRound, refuse) => async (response) => {
  const { method, params } = await json(response.req);
  const { data, topics, fromBlock, toBlock } = params[0] ?? {};
  if (topics?.[0].startsWith("0x1317")) {
    const [first, last] = [fromBlock, toBlock].map(Number);
    const result = forced
      .map(({ bytes }, offset) => ({
        data: `0x${word(offset)}${word(64)}${word(bytes.length)}${Buffer.from(bytes).toString("hex")}`,
      }))
      .filter((_, offset) => first <= FORCED_IN[offset] && FORCED_IN[offset] <= last);
    return (refuse(first, last) || answers({ result }))(response);
  }
  const results = {
    eth_chainId: "0x7a69",
    eth_getBlockByNumber: { hash: "0x01" },
    eth_getLogs: [{ data: closed }],
    "0x590d34b7": `0x${word(data?.endsWith("1") ? LAST_BLOCK : 0)}`,
    "0xd123ce4a": `0x${digest}`,
    "0xb17a495f": closed,
    "0xa73dd29d": `0x${word(slotRound)}${word(0)}`,
  };
  answers({ result: results[data?.slice(0, 10) ?? method] })(response);
};

async function ledgerWithAnOpenSlot(t, follower) {
  const { urls } = await serve(t, follower, scriptedNode(2));
  return new Ledger(committee, urls[0], { ethereumUrl: urls[1] });
}

for (const code of ["unreachable", "pruned"]) {
  test(`a slot in an open round does not hide the follower's ${code}`, async (t) => {
    const ledger = await ledgerWithAnOpenSlot(t, refuses(code));
    const timeoutMs = code === "pruned" ? Infinity : 1_000;
    await assert.rejects(ledger.inclusion(settled.id, { timeoutMs }), { code });
  });
}

test("a slot in an open round does not hide a slow follower's proof", async (t) => {
  const [isRead, { forced: read }] = [signal(), EthereumNode.prototype];
  t.mock.method(EthereumNode.prototype, "forced", function (...parameters) {
    return read.apply(this, parameters).finally(isRead.resolve);
  });
  const ledger = await ledgerWithAnOpenSlot(t, async (response) => {
    await isRead.promise;
    // The proof must not count as one that came while the contract was read.
    await sleep(50);
    answers({ stage: "settled", proof: base64(settled.bytes) })(response);
  });
  assert.equal((await ledger.inclusion(settled.id, { timeoutMs: Infinity }))?.stage, "settled");
});

test("fate does not wait for a follower while the slot's round is open", async (t) => {
  const ledger = await ledgerWithAnOpenSlot(t, freezes);
  const fate = await ledger.fate(new Sender().sign(committee, "pay"), { timeoutMs: 25_000 });
  assert.equal(fate.status, "unknown");
});

/** `prove` makes one attempt at a forced proof, and `searches` lists the ranges that were asked for. */
async function provider(t, refuse) {
  const searches = [];
  const note = (first, last) => (searches.push(`${first}-${last}`), refuse(first, last));
  const { urls } = await serve(t, scriptedNode(1, note));
  const [node, { id }] = [EthereumNode.of(Committees.from(committee), urls[0]), forced[0]];
  const prove = async (signal = t.signal) =>
    assert.equal((await node.forced(id, signal)).proof.id, id);
  return { prove, searches };
}

const says = (status, body) => (response) => response.writeHead(status).end(body);
const HALVED = ["0-63", "0-31", "0-15", "0-7", "8-15", "16-31", "16-23"];

test("HTTP 429 is waited out, whatever its JSON-RPC code", async (t) => {
  const refusals = [says(429, '{"error": {"code": -32007}}')];
  const { prove, searches } = await provider(t, () => refusals.pop());
  await prove();
  assert.deepEqual(searches, ["0-63", "0-63"]);
});

const UNAVAILABLE = says(503, "<html>Service Temporarily Unavailable</html>");

test("HTTP 503 is waited out, in a call and in a whole search", async (t) => {
  const [refusals, searches] = [[UNAVAILABLE], []];
  const node = scriptedNode(
    1,
    (first, last) => searches.push(`${first}-${last}`) === 1 && UNAVAILABLE,
  );
  const { urls } = await serve(t, (response) => (refusals.pop() ?? node)(response));
  const [reader, { id }] = [EthereumNode.of(Committees.from(committee), urls[0]), forced[0]];
  assert.equal((await reader.forced(id, t.signal)).proof.id, id);
  assert.deepEqual(searches, ["0-63", "0-63"]);
});

test("HTTP 503 is not waited out in a half of a search", async (t) => {
  const tooWide = answers({ error: { code: -32602 } });
  const refuse = (first, last) =>
    last - first >= 8 && (last === LAST_BLOCK ? tooWide : UNAVAILABLE);
  const { prove, searches } = await provider(t, refuse);
  await prove();
  assert.deepEqual(searches, HALVED);
});

for (const [status, body] of [
  [504, "<html>Gateway Time-out</html>"],
  [400, '{"error": "too wide"}'],
]) {
  test(`a search that a gateway refuses with ${status} is halved at once`, async (t) => {
    const refuse = (first, last) => last - first >= 8 && says(status, body);
    const { prove, searches } = await provider(t, refuse);
    await prove();
    assert.deepEqual(searches, HALVED);
  });
}

test("a search goes on where it was aborted, and ends at the last transaction", async (t) => {
  const attempts = { "0-63": new AbortController(), "16-31": new AbortController() };
  const { prove, searches } = await provider(t, (first, last) => {
    const attempt = attempts[`${first}-${last}`];
    if (attempt) return (response) => (attempt.abort(), response.destroy());
    return last - first >= 8 && answers({ error: { code: -32602 } });
  });
  for (const { signal } of Object.values(attempts)) await assert.rejects(prove(signal));
  await prove();
  assert.deepEqual(searches, HALVED);
});

test("a search that lacked an event is begun again", async (t) => {
  const gaps = [answers({ result: [] })];
  const { prove } = await provider(t, () => gaps.pop());
  await assert.rejects(prove(), { name: "ProofError" });
  await prove();
});
