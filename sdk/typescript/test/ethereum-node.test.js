// What the SDK makes of an Ethereum node's answers.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { json } from "node:stream/consumers";
import { test } from "node:test";

import { Committee, Ledger, Sender } from "@larkspur/sdk";

import { EthereumNode } from "../dist/ethereum.js";
import { answers, refuses, serve } from "./fakes.js";

const vectors = JSON.parse(
  readFileSync(new URL("../../../docs/spec/ethereum-vectors.json", import.meta.url), "utf8"),
);
const committee = Committee.parse(JSON.stringify(vectors.committee));
const word = (value) => value.toString(16).padStart(64, "0");
const header = vectors.final_rounds[0].hex.slice(0, 2 * 216);
const newestRound = `0x${word(32)}${word(216)}${header.padEnd(448, "0")}`;

/** A ledger-only transaction's fate, if the node gives these answers for its slot in turn. */
async function fateBy(t, ...slots) {
  const node = async (response) => {
    const { method, params } = await json(response.req);
    const others = { eth_chainId: "0x7a69", eth_getBlockByNumber: { hash: "0x01" } };
    const call = () => (params[0].data.startsWith("0xa73dd29d") ? slots.shift() : newestRound);
    answers({ result: others[method] ?? call() })(response);
  };
  const { urls } = await serve(t, refuses("not_found"), node);
  const exit = new Sender().sign(committee, "exit", { ledgerOnly: true, expiryMs: 1n });
  return (await new Ledger(committee, urls[0], { ethereumUrl: urls[1] }).fate(exit)).status;
}

for (const short of ["0x", "", "0x00", `0x${word(0)}`]) {
  test(`an answer of ${short.length} characters says nothing of a slot`, async (t) => {
    const wholes = [`0x${word(1)}${word(0)}`, `0x${word(0)}${word(0)}`];
    const fates = await Promise.all(wholes.map((whole) => fateBy(t, short, whole)));
    assert.deepEqual(fates, ["unknown", "dead"]);
  });
}

test("a ledger-only transaction that was not forced has a fate with no follower", async (t) => {
  const node = async (response) => {
    const { method, params } = await json(response.req);
    const others = { eth_chainId: "0x7a69", eth_getBlockByNumber: { hash: "0x01" } };
    const isForSlot = params[0]?.data?.startsWith("0xa73dd29d");
    const call = isForSlot ? `0x${word(0)}${word(0)}` : newestRound;
    answers({ result: others[method] ?? call })(response);
  };
  const { urls } = await serve(t, refuses("unreachable"), node);
  const ledger = new Ledger(committee, urls[0], { ethereumUrl: urls[1] });
  const exit = (expiryMs) => new Sender().sign(committee, "exit", { ledgerOnly: true, expiryMs });
  assert.equal((await ledger.fate(exit(1n))).status, "dead");
  assert.equal((await ledger.fate(exit(1n << 50n))).status, "unknown");
});

// Rounds 1 and 2 closed in blocks 10 and 20.
for (const finalized of [5, 15, 25]) {
  test(`without the state of block ${finalized}, just its rounds count, despite a rate limit`, async (t) => {
    const [rounds, last] = [vectors.final_rounds, Math.floor(finalized / 10)];
    const call = (data, number = data.endsWith("2") ? 2 : 1) =>
      ({
        "0x590d34b7": `0x${word(10 * number)}`,
        "0xd123ce4a": `0x${rounds[number - 1].round_digest}`,
        "0xb17a495f": newestRound.replace(header, rounds[1].hex.slice(0, 2 * 216)),
        "0xa73dd29d": `0x${word(0)}${word(0)}`,
      })[data.slice(0, 10)];
    const { urls, calls } = await serve(t, async (response) => {
      const { method, params } = await json(response.req);
      if (calls.length % 7 === 0) return response.writeHead(429).end("slow down");
      if (method === "eth_call" && params[1].blockHash !== "latest")
        return answers({ error: { code: -32000, message: "no such state" } })(response);
      const number = `0x${(params[0] === "latest" ? 200 : finalized).toString(16)}`;
      const others = {
        eth_chainId: "0x7a69",
        eth_getBlockByNumber: { hash: params[0], number },
        eth_getLogs: [{ data: newestRound }],
      };
      answers({ result: others[method] ?? call(params[0].data) })(response);
    });
    const [node, { signal }] = [EthereumNode.of({ pinned: committee }, urls[0]), t];
    assert.equal((await node.newest(signal))?.round ?? 0n, BigInt(last));
    for (const round of [1n, 2n]) {
      assert.equal(await node.showsUnforced(word(0), round, signal), round <= last);
      const digest = await node.digest(round, signal).catch(({ code }) => code);
      assert.equal(digest, round <= last ? rounds[round - 1n].round_digest : "catching_up");
    }
  });
}
