import assert from "node:assert/strict";
import { json } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  Client,
  Committee,
  forcingCall,
  Ledger,
  Sender,
  verifySettlementProof,
} from "@larkspur/sdk";

import { answers, freezes, nonsense, refuses, serve } from "./fakes.js";
import { startNetwork } from "./network.js";

const network = await startNetwork({ onEthereum: true });
after(network.stop);

const { ethereumUrl } = network;
const committee = Committee.parse(network.committeeText);
const ledger = new Ledger(committee, undefined, { ethereumUrl });
const sender = new Sender();

test("a payment needs no node, and its settlement proof verifies only by the contract's round", async () => {
  const { preconfirmation } = await new Client(committee).submit(sender.sign(committee, "pay"));
  const { bytes, position } = await ledger.waitHonoured(preconfirmation);
  assert.deepEqual(position, preconfirmation.position);
  assert.deepEqual((await ledger.settle([preconfirmation]))[0].position, position);
  assert.deepEqual((await ledger.verify(bytes)).position, position);

  assert.throws(() => verifySettlementProof(committee, bytes), { code: "needs_chain" });
  await assert.rejects(new Ledger(committee).finalRound(), { code: "needs_chain" });
  const forged = Uint8Array.from(bytes);
  // The last byte of the round's `closed_ms`.
  forged[5 + 23] ^= 1;
  await assert.rejects(ledger.verify(forged), { code: "not_on_chain" });

  const elsewhere = Committee.parse(
    network.committeeText.replace(/"chain_id": \d+/, '"chain_id": 31338'),
  );
  const misled = new Ledger(elsewhere, undefined, { ethereumUrl });
  await assert.rejects(misled.verify(bytes), { code: "wrong_network" });
});

test("a feed goes on through many rounds without a node, and gives them with one", async () => {
  for await (const event of new Client(committee).follow({ fromHeight: 1n })) {
    assert.notEqual(event.type, "round");
    if (event.header.first.round >= 3n) break;
  }
  for await (const event of new Client(committee, { ethereumUrl }).follow({ fromHeight: 1n })) {
    if (event.type === "round") return assert.ok(event.round.settledHeight > 0n);
  }
});

async function ask(method, ...params) {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  const headers = { "content-type": "application/json" };
  return (await fetch(ethereumUrl, { method: "POST", headers, body })).json();
}

async function force(transaction) {
  const [from] = (await ask("eth_accounts")).result;
  const call = { from, gas: "0x100000", ...forcingCall(committee, transaction) };
  assert.equal((await ask("eth_sendTransaction", call)).error, undefined);
}

const signExit = () => sender.sign(committee, "exit", { ledgerOnly: true });

test("what a wallet sends is forced", async () => {
  const exit = signExit();
  await force(exit);
  assert.equal((await ledger.waitFate(exit)).status, "settled");
});

test("a follower cannot withhold a forced proof", async (t) => {
  const withALimit = async (response) => {
    const { method, params } = await json(response.req);
    const isTooLong = method === "eth_getLogs" && params[0].fromBlock !== params[0].toBlock;
    answers(isTooLong ? { error: { code: -32602 } } : await ask(method, ...params))(response);
  };
  const { urls } = await serve(
    t,
    withALimit,
    refuses("pruned"),
    refuses("not_found"),
    nonsense,
    freezes,
  );
  const exits = Array.from({ length: 3 }, signExit);
  for (const exit of exits) await force(exit);
  const prove = async (url) => {
    const misled = new Ledger(committee, url, { ethereumUrl: urls[0] });
    for (const exit of exits) {
      const { inclusion } = await misled.waitFate(exit, { signal: t.signal });
      assert.equal(inclusion.stage, "settled_ahead");
      assert.equal((await ledger.verify(inclusion.bytes)).id, exit.id);
    }
  };
  await Promise.all(urls.slice(1).map(prove));
});

/** The searches of several blocks for one forced proof, if a provider refuses the first `refusals`. */
async function wideSearches(t, refusals) {
  const searches = [];
  const withALimit = async (response) => {
    const { method, params } = await json(response.req);
    const isWide = method === "eth_getLogs" && params[0].fromBlock !== params[0].toBlock;
    const isRefused = isWide && searches.push(JSON.stringify(params)) <= refusals;
    const error = { code: -32005, message: "limit exceeded" };
    answers(isRefused ? { error } : await ask(method, ...params))(response);
  };
  const { urls } = await serve(t, withALimit, refuses("not_found"));
  const exit = signExit();
  await force(exit);
  await ledger.waitFate(exit);
  const limited = new Ledger(committee, urls[1], { ethereumUrl: urls[0] });
  assert.equal((await limited.waitFate(exit, { signal: t.signal })).status, "settled");
  return searches;
}

test("the halves of a search that a provider finds too wide are not repeated", async (t) => {
  const searches = await wideSearches(t, Infinity);
  const halves = searches.filter((it) => it !== searches[0]);
  assert.ok(searches.length > 0);
  assert.deepEqual(halves, [...new Set(halves)]);
});

test("a search that meets a limit on the rate is repeated whole", async (t) => {
  const searches = await wideSearches(t, 2);
  assert.deepEqual(searches, Array(3).fill(searches[0]));
});

test("a slow follower's settlement proof is waited for, though the contract has a forced one", async (t) => {
  const slowly = async (response) => {
    await sleep(2_500);
    const served = await fetch(committee.ledger.url + response.req.url);
    response.writeHead(served.status, { "content-type": "application/json" });
    response.end(await served.text());
  };
  const { urls } = await serve(t, slowly);
  const exit = signExit();
  await force(exit);
  const settled = await ledger.waitSettled(exit.id);
  const patient = new Ledger(committee, urls[0], { ethereumUrl });
  const { stage, position } = await patient.waitSettled(exit.id, { signal: t.signal });
  assert.deepEqual([stage, position], ["settled", settled.position]);
});

test("a void slot is not given for a settled payment", async (t) => {
  const [payment, later] = [sender.sign(committee, "pay"), signExit()];
  await ledger.waitHonoured((await new Client(committee).submit(payment)).preconfirmation);
  for (const each of [payment, later]) await force(each);
  await ledger.waitSettled(later.id);
  const { urls } = await serve(t, refuses("not_found"));
  const misled = new Ledger(committee, urls[0], { ethereumUrl });
  assert.equal((await misled.inclusion(later.id))?.stage, "settled_ahead");
  await assert.rejects(misled.inclusion(payment.id, { timeoutMs: 10_000 }), {
    code: "catching_up",
  });
});

test("only a ledger-only transaction is found dead without the caller's own follower", async () => {
  const sign = (ledgerOnly) =>
    sender.sign(committee, "never", { expiryMs: BigInt(Date.now()), ledgerOnly });
  const [ordinary, ledgerOnly] = [sign(false), sign(true)];
  const own = new Ledger(committee, committee.ledger.url, { ethereumUrl, isOwnFollower: true });
  assert.equal((await own.waitFate(ordinary)).status, "dead");
  assert.equal((await ledger.fate(ordinary)).status, "unknown");
  assert.equal((await ledger.waitFate(ledgerOnly)).status, "dead");
});
