import assert from "node:assert/strict";
import { after, test } from "node:test";

import {
  Client,
  Committee,
  forcingCall,
  Ledger,
  Sender,
  verifySettlementProof,
} from "@larkspur/sdk";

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

test("what a wallet sends is forced", async () => {
  const ask = async (method, ...params) => {
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
    const headers = { "content-type": "application/json" };
    const { result, error } = await (
      await fetch(ethereumUrl, { method: "POST", headers, body })
    ).json();
    assert.equal(error, undefined);
    return result;
  };
  const exit = sender.sign(committee, "exit", { ledgerOnly: true });
  const [from] = await ask("eth_accounts");
  await ask("eth_sendTransaction", { from, gas: "0x100000", ...forcingCall(committee, exit) });
  assert.equal((await ledger.waitFate(exit)).status, "settled");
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
