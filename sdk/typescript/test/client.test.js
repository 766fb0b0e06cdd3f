import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import {
  SafetyViolation,
  Client,
  findEvidence,
  Ledger,
  Refusal,
  Sender,
  verifyAbsenceProof,
  verifyBatch,
  verifyEvidence,
  verifyPreconfirmation,
} from "@larkspur/sdk";

import { Reader } from "../dist/proof/codec.js";
import { readFinalRound } from "../dist/proof/settlement.js";
import { answers, base64, freezes, inTurn, refuses, serve } from "./fakes.js";
import { committees, vector } from "./vectors.js";

const committee = committees.of_4;
const good = verifyPreconfirmation(committee, vector("preconfirmations", "with its transaction"));
const confirms = answers({ preconfirmation: base64(good.bytes) });

async function clientOf(t, behaviours) {
  const { urls } = await serve(t, ...behaviours);
  return { client: new Client(committee, { memberUrls: urls, hedgeAfterMs: 60_000 }) };
}

test("a good proof of another position answers no look-up", async (t) => {
  const { client } = await clientOf(t, [confirms]);
  await assert.rejects(client.lookup(good.position.plus(1), { timeoutMs: 1_000 }), Refusal);
});

test("one member cannot hide a transaction, but f+1 are believed", async (t) => {
  const hidden = await clientOf(t, [refuses("not_found"), confirms]);
  assert.deepEqual(await hidden.client.lookup(good.id), good);
  const absent = await clientOf(t, [refuses("not_found"), refuses("not_found"), confirms]);
  assert.equal(await absent.client.lookup(good.id), undefined);
});

test("one member cannot leave the transaction out of a pre-confirmation", async (t) => {
  const bare = Uint8Array.of(...good.bytes.subarray(0, -good.transaction.bytes.length - 1), 0);
  assert.equal(verifyPreconfirmation(committee, bare).id, good.id);
  const { urls } = await serve(t, answers({ preconfirmation: base64(bare) }), confirms);
  const client = () => new Client(committee, { memberUrls: urls, httpOnly: true });
  assert.deepEqual((await client().submit(good.transaction)).preconfirmation, good);
  assert.deepEqual(await client().lookup(good.id), good);
});

test("a position without a proof is never reported as a refusal", async (t) => {
  const { urls } = await serve(t, refuses("already_sequenced"), refuses("already_sequenced"));
  const client = new Client(committee, { memberUrls: urls, httpOnly: true });
  const { status, refusal } = await client.submit(good.transaction);
  assert.deepEqual([status, refusal.code], ["unknown", "already_sequenced"]);
});

test("one member's word that it has a position is not passed on", async (t) => {
  const { urls } = await serve(t, refuses("already_sequenced"), refuses("overloaded"));
  const client = new Client(committee, { memberUrls: urls, httpOnly: true });
  for (const sender of [client, client.stream(new Sender(), { timeoutMs: 1_000 })]) {
    const { status, refusal } = await sender.submit(good.transaction, { timeoutMs: 1_000 });
    assert.deepEqual([status, refusal.code], ["unknown", "unreachable"]);
  }
});

test("a question gives its last refusal though an attempt is open, and forcing does not", async (t) => {
  const ledger = async () => {
    const { urls } = await serve(t, inTurn(refuses("catching_up"), freezes));
    return new Ledger(committee, urls[0]);
  };
  const options = { timeoutMs: 3_000 };
  await Promise.all([
    assert.rejects((await ledger()).inclusion(good.id, options), { code: "catching_up" }),
    assert.rejects((await ledger()).force(good.transaction, options), { code: "unreachable" }),
  ]);
});

test("a pre-confirmation may be dated five minutes ahead, and no more", () => {
  const earliestMs = Number(good.certified.header.logTimeMs) - 300_000;
  verifyPreconfirmation(committee, good.bytes, earliestMs);
  const early = () => verifyPreconfirmation(committee, good.bytes, earliestMs - 1);
  assert.throws(early, { code: "future_time" });
});

test("the ledger's stage must come with its own kind of proof", async (t) => {
  const { urls } = await serve(t, answers({ stage: "settled", proof: base64(good.bytes) }));
  await assert.rejects(
    new Ledger(committee, urls[0]).inclusion(good.id, { timeoutMs: 1_000 }),
    Refusal,
  );
});

/** A ledger that knows no transaction, and answers each of these paths with its body. */
async function ledgerOf(t, bodies) {
  const { urls } = await serve(t, (response, { pathname }) => {
    const body = bodies[pathname.split("/")[2]];
    return body ? response.end(`${JSON.stringify(body)}\n`) : refuses("not_found")(response);
  });
  return new Ledger(committee, urls[0]);
}

test("a false pre-confirmation ends in evidence, whatever place it claims", async (t) => {
  const { certified } = verifyBatch(committee, vector("batches", "vouched for"));
  const ledger = await ledgerOf(t, {
    status: { settled: { final_round: base64(vector("final_rounds", "the first")) } },
    feed: { type: "batch", certified_header: base64(certified.bytes) },
  });
  for (const name of ["the largest round", "forced, and long expired"]) {
    const held = verifyPreconfirmation(committee, vector("preconfirmations", name));
    const error = await ledger.waitHonoured(held).catch((error) => error);
    assert.ok(error instanceof SafetyViolation);
    assert.ok(verifyEvidence(committee, error.evidence).culprits.length > committee.maxFaulty);
  }
});

test("settling in bulk refutes what is at a height that the ledger has not reached", async (t) => {
  const { certified } = verifyBatch(committee, vector("batches", "vouched for"));
  const ledger = await ledgerOf(t, {
    status: { settled: { final_round: base64(vector("final_rounds", "the first")) } },
    feed: { type: "batch", certified_header: base64(certified.bytes) },
  });
  const held = verifyPreconfirmation(committee, vector("preconfirmations", "the largest round"));
  await assert.rejects(ledger.settle([held]), SafetyViolation);
});

const early = verifyPreconfirmation(committee, vector("preconfirmations", "early"));

test("an upgrade waits for a final certificate of the same header", async (t) => {
  const late = inTurn(refuses("not_found"), confirms);
  const hasty = answers({ preconfirmation: base64(early.bytes) });
  const { urls } = await serve(t, hasty, refuses("not_found"), late);
  const final = await new Client(committee, { memberUrls: urls }).upgrade(early);
  assert.deepEqual(final.bytes, good.bytes);
});

test("a false early certificate names those who denied it in a TC", async (t) => {
  const settled = { final_round: base64(vector("final_rounds", "settles the rival chain")) };
  const { urls } = await serve(t, (response, { pathname, searchParams }) => {
    if (pathname === "/v1/status") return response.end(JSON.stringify({ settled }));
    if (pathname !== "/v1/feed") return refuses("not_found")(response);
    const batch = vector("batches", `the rival chain at ${searchParams.get("height")}`);
    const header = base64(verifyBatch(committee, batch).certified.bytes);
    const line = { type: "batch", certified_header: header, batch: base64(batch) };
    response.end(`${JSON.stringify(line)}\n`);
  });
  const bytes = vector("preconfirmations", "early, and off the rival chain");
  const [held, ledger] = [verifyPreconfirmation(committee, bytes), new Ledger(committee, urls[0])];
  for (const wait of [ledger.waitHonoured, ledger.upgrade]) {
    const error = await wait.call(ledger, held).catch((error) => error);
    assert.deepEqual(verifyEvidence(committee, error.evidence).culprits, [0, 2]);
  }
});

test("a transaction is dead only by a proof that verifies, and is about it", async (t) => {
  const file = (name) => vector("absence_proofs", name);
  const fate = async (name, transaction) => {
    const reader = new Reader(file(DEAD).subarray(5));
    readFinalRound(reader);
    const status = { settled: { final_round: base64(reader.since(0)) } };
    const absences = name && { proof: base64(file(name)) };
    const ledger = await ledgerOf(t, { status, absences });
    const asked = ledger.fate(transaction, { timeoutMs: 1_000 });
    return asked.then(
      ({ status }) => status,
      ({ name }) => name,
    );
  };
  const DEAD = "the round and log time at the expiry";
  const SILENT = "ledger-only, with the committee silent";
  const [lost, ledgerOnly] = [DEAD, SILENT].map(
    (name) => verifyAbsenceProof(committee, file(name)).transaction,
  );
  assert.equal(await fate(DEAD, lost), "dead");
  assert.equal(await fate(SILENT, ledgerOnly), "dead");
  assert.equal(await fate(DEAD, ledgerOnly), "Refusal");
  assert.equal(await fate("another signer", lost), "Refusal");
  for (const name of [undefined, "it can still be forced", "it can still be sequenced"]) {
    assert.equal(await fate(name, lost), "unknown");
  }
  assert.equal(await fate(DEAD, lost.id), "TypeError");
  assert.equal(await fate(DEAD, { ...lost, signature: good.transaction.signature }), "Refusal");
  assert.equal(await fate(DEAD, { ...lost, network: "00".repeat(8) }), "Refusal");
});
