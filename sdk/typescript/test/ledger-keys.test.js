// The client while a real ledger moves to an ML-DSA key.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import * as sdk from "@larkspur/sdk";

import { refuses, serve } from "./fakes.js";
import { startNetwork } from "./network.js";

const script = fileURLToPath(new URL("../../replace-ledger-key.sh", import.meta.url));

test("the first file follows a new key, and the newest takes only re-anchored proofs", async (t) => {
  const network = await startNetwork();
  const [committee, sender] = [sdk.Committee.parse(network.committeeText), new sdk.Sender()];
  const [client, ledger] = [new sdk.Client(committee), new sdk.Ledger(committee)];
  const settled = async (payload) => {
    const { preconfirmation } = await client.submit(sender.sign(committee, payload));
    return [preconfirmation, await ledger.waitHonoured(preconfirmation)];
  };
  let stopLedger = () => undefined;
  t.after(async () => {
    await stopLedger();
    await network.stop();
  });
  const [held, old] = await settled("before");

  const dir = dirname(network.committeePath);
  const operator = spawn(script, [dir, network.ledgerPid], { stdio: ["pipe", "pipe", "inherit"] });
  const exited = once(operator, "exit");
  stopLedger = () => (operator.stdin.end(), exited);
  assert.equal(String(await Promise.race([once(operator.stdout, "data"), exited])), "replaced\n");

  const newest = sdk.Committee.parse(readFileSync(join(dir, "newest.json")));
  const [later] = await settled("after");
  const [joined] = await ledger.settle([later]);
  assert.deepEqual(sdk.verifySettlementProof(newest, joined.bytes).position, later.position);
  const forced = await ledger.force(sender.sign(committee, "forced"));
  assert.equal(sdk.verifyForcedReceipt(newest, forced.bytes).id, forced.id);
  assert.equal(ledger.committee.ledgerKeyNumber, 1);
  assert.equal((await ledger.verify(old.bytes)).id, held.id);

  assert.throws(() => sdk.verifySettlementProof(newest, old.bytes), { code: "retired_key" });
  const forged = Buffer.from(
    Buffer.from(old.bytes).toString("hex").replace(old.id, "00".repeat(40)),
    "hex",
  );
  const proofs = await new sdk.Ledger(newest).reanchor([old.bytes, held.bytes, forged]);
  const positions = proofs.map((it) => it && sdk.verifySettlementProof(newest, it.bytes).position);
  assert.deepEqual(positions, [held.position, held.position, undefined]);
});

test("each call catches up with more keys than a signature carries", async (t) => {
  const network = await startNetwork();
  const committee = sdk.Committee.parse(network.committeeText);
  const [client, ledger] = [new sdk.Client(committee), new sdk.Ledger(committee)];
  let stopLedger = () => undefined;
  t.after(async () => {
    await stopLedger();
    await network.stop();
  });
  const { preconfirmation } = await client.submit(new sdk.Sender().sign(committee, "before"));
  await ledger.waitHonoured(preconfirmation);

  const words = [dirname(network.committeePath), network.ledgerPid, 3];
  const operator = spawn(script, words, { stdio: ["pipe", "pipe", "inherit"] });
  const exited = once(operator, "exit");
  stopLedger = () => (operator.stdin.end(), exited);
  assert.equal(String(await Promise.race([once(operator.stdout, "data"), exited])), "replaced\n");

  const [proof] = await new sdk.Ledger(committee).settle([preconfirmation]);
  assert.deepEqual(proof.position, preconfirmation.position);
  const { transaction, position, bytes } = preconfirmation;
  const paid = { sender: null, payload: transaction.payload, transaction: transaction.bytes };
  for (const call of [
    (it) => it.finalRound(),
    (it) => it.verify(proof.bytes),
    (it) => it.verifyPayment(proof.bytes, paid),
    (it) => it.inclusion(position),
    (it) => it.fate(transaction),
    (it) => it.reanchor([bytes]),
    (it) => it.force(new sdk.Sender().sign(committee, "forced")),
  ]) {
    const idle = new sdk.Ledger(committee);
    assert.ok(await call(idle));
    assert.equal(idle.committee.ledgerKeyNumber, 3);
  }

  // Only the feed's source has the closing proofs, and its newest round comes before the first batch.
  const [ledgerUrl] = (await serve(t, refuses("unknown_path"))).urls;
  const onFailover = (_, why) => assert.doesNotMatch(why.message, /does not verify/);
  const reader = new sdk.Client(committee, { ledgerUrl });
  const feed = reader.follow({ fromHeight: 1n, onFailover });
  await feed.next().finally(() => feed.return());
  assert.equal(reader.committee.ledgerKeyNumber, 3);
});
