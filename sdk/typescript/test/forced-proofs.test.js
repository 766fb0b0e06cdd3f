// Look-ups of forced transactions, against a scripted Ethereum node and follower.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Committee, Ledger, Sender, verifySettlementProof } from "@larkspur/sdk";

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
