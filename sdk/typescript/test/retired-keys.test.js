// A merchant with the first committee file, after the ledger's leaked key has been retired.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import * as sdk from "@larkspur/sdk";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";

import { answers, base64, serve } from "./fakes.js";
import { startNetwork } from "./network.js";

const script = fileURLToPath(new URL("../../replace-ledger-key.sh", import.meta.url));
const bytes = (...parts) => Buffer.concat(parts.map((it) => Buffer.from(it, "hex")));
const tagged = (message) => bytes(Buffer.from("\x11larkspur/round/v2"), message);
const u64 = (number) => number.toString(16).padStart(16, "0");

/** Round 1, which forces only this id, and settles nothing. */
function forgedRound(leaked, { network }, closedMs, id) {
  const front = bytes(network, u64(1), u64(closedMs), Buffer.alloc(32), "00000001");
  const header = bytes(front, sha256(bytes("00", id)), Buffer.alloc(124));
  return bytes(header, ed25519.sign(tagged(sha256(tagged(header))), leaked));
}

/** A forced proof of the second slot of that round. */
function forgedSlot(leaked, { network }, number, id) {
  const front = bytes(network, u64(number), u64(1), Buffer.alloc(32), "00000002");
  const root = sha256(bytes("01", Buffer.alloc(32), sha256(bytes("00", id))));
  const header = bytes(front, root, Buffer.alloc(124));
  const signature = ed25519.sign(tagged(sha256(tagged(header))), leaked);
  return bytes(Buffer.from("LKFP\x02"), header, signature, id, "0000000101", Buffer.alloc(32));
}

const sell = (till, proof, { payload, bytes: transaction }) =>
  till.verifyPayment(proof, { sender: null, payload, transaction });

test("a client that outlives the retirement of the ledger's key", async (t) => {
  const network = await startNetwork();
  const [committee, sender] = [sdk.Committee.parse(network.committeeText), new sdk.Sender()];
  const [client, till] = [new sdk.Client(committee), () => new sdk.Ledger(committee)];
  const settled = async (payload) => {
    const { preconfirmation } = await client.submit(sender.sign(committee, payload));
    return [preconfirmation, await till().waitHonoured(preconfirmation)];
  };
  let stopLedger = () => undefined;
  t.after(async () => {
    await stopLedger();
    await network.stop();
  });
  const dir = dirname(network.committeePath);
  const leaked = bytes(readFileSync(join(dir, "ledger/ledger.key"), "utf8").trim());
  const unpaid = sender.sign(committee, "never sent");
  const round = (closedMs) => forgedRound(leaked, committee, closedMs, unpaid.id);
  const forged = (closedMs) =>
    bytes(Buffer.from("LKFP\x02"), round(closedMs), unpaid.id, Buffer.alloc(5));
  const [held, old] = await settled("before");
  const [running, anchoring] = [till(), till()];
  await sell(running, held.bytes, held.transaction);
  await anchoring.reanchor([old.bytes]);
  const forced = sender.sign(committee, "forced", { ledgerOnly: true });
  await till().force(forced);
  const inSlot = await till().waitSettled(forced.id);

  const operator = spawn(script, [dir, network.ledgerPid], { stdio: ["pipe", "pipe", "inherit"] });
  const exited = once(operator, "exit");
  stopLedger = () => (operator.stdin.end(), exited);
  assert.equal(String(await Promise.race([once(operator.stdout, "data"), exited])), "replaced\n");
  const [later, proof] = await settled("after");
  // The ledger's last answer is good for a second.
  await sleep(1_000);

  await t.test("refuses what that key dates after its retirement", async () => {
    const late = forged(Date.now());
    await assert.rejects(sell(running, late, unpaid), { code: "retired_key" });
    await assert.rejects(sell(till(), late, unpaid), { code: "retired_key" });
    await assert.rejects(till().verify(late), { code: "retired_key" });
  });

  await t.test("takes what it dates earlier only if the ledger confirms that", async () => {
    assert.equal(sdk.verifyForcedProof(running.committees, forged(1)).id, unpaid.id);
    await assert.rejects(sell(till(), forged(1), unpaid), { code: /retired_key|not_found/ });
    await assert.rejects(till().verify(forged(1)), { code: /retired_key|not_found/ });
    await sell(till(), old.bytes, held.transaction);
  });

  await t.test("takes no other slot from it for a forced payment", async () => {
    await sell(till(), inSlot.bytes, forced);
    const moved = forgedSlot(leaked, committee, inSlot.position.round, forced.id);
    assert.equal(sdk.verifyForcedProof(running.committees, moved).id, forced.id);
    await assert.rejects(sell(till(), moved, forced), { code: "retired_key" });
    // For one that the committee has sequenced, a later slot is a true bound.
    const bound = forgedSlot(leaked, committee, inSlot.position.round, held.id);
    await sell(till(), bound, held.transaction);
  });

  await t.test(
    "learns of the retirement from the members if the ledger's URL hides it",
    async (t) => {
      const [url] = (await serve(t, answers({ closing_proofs: "" }))).urls;
      const misled = new sdk.Ledger(committee, url);
      await assert.rejects(sell(misled, forged(Date.now()), unpaid), { code: "retired_key" });
    },
  );

  await t.test("re-anchors proofs of the new epoch", async () => {
    const proofs = await anchoring.reanchor([old.bytes, later.bytes, proof.bytes]);
    const positions = proofs.map((it) => it?.position);
    assert.deepEqual(positions, [held.position, later.position, later.position]);
  });

  await t.test("re-anchors the others if one file is cut short", async () => {
    const proofs = await anchoring.reanchor([old.bytes.subarray(0, 99), old.bytes]);
    assert.deepEqual(
      proofs.map((it) => it?.id),
      [undefined, held.id],
    );
  });

  await t.test("takes no round under that key from the ledger's URL", async (t) => {
    const [url] = (await serve(t, answers({ settled: { final_round: base64(round(1)) } }))).urls;
    const misled = new sdk.Ledger(anchoring.committees, url);
    await assert.rejects(misled.finalRound({ timeoutMs: 1_000 }), sdk.Refusal);
  });
});
