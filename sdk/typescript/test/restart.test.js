// A holder's rules for restarts (Z9), against scripted ledgers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import * as sdk from "@larkspur/sdk";

import { ed25519Signer } from "../dist/node/primitives.js";
import { OrderedStream } from "../dist/ordered.js";
import { u32, u64 } from "../dist/proof/codec.js";
import { hash, tagged } from "../dist/proof/crypto.js";
import { decodeSettlementProof } from "../dist/proof/settlement.js";
import { Restarts } from "../dist/restart.js";
import { AT, signature } from "./epoch-story.js";
import { epochVector, epochVectors, trusted } from "./epoch-vectors.js";
import { answers, base64, serve } from "./fakes.js";

const first = trusted("1").pinned;
const held = sdk.verifyPreconfirmation(
  first,
  epochVector("preconfirmations", "of the first epoch"),
);
/** The least that `larkspur restart plan` chooses. */
const WINDOW_ROUNDS = 6;
const ROUND_MS = 720_000n;

const fromHex = (hex) => Buffer.from(hex, "hex");

function notice() {
  const [nonce, windowMs] = [Buffer.alloc(16), BigInt(first.parameters.maxLifetimeMs)];
  const until = [u64(2n ** 63n), u64(windowMs), u32(WINDOW_ROUNDS), Buffer.alloc(32)];
  const terms = Buffer.concat([u64(first.epoch), fromHex(first.fingerprint), ...until]);
  const message = tagged(
    "restart-approval",
    Buffer.concat([fromHex(hash("restart", terms)), nonce]),
  );
  const approval = (seed) => [
    Buffer.of(seed),
    nonce,
    ed25519Signer(Buffer.alloc(32, seed)).sign(message),
  ];
  return Buffer.concat([Buffer.from("LKRN\x01"), terms, u32(3), ...[0, 1, 2].flatMap(approval)]);
}

/** Its first round has the notice, and one closes at each look. */
function stalledLedger(taken = []) {
  let newest = 0n;
  const settled = { settledHead: new sdk.Position(0n, 0), settledLogTimeMs: 0n };
  const closed = (round) => ({ round, closedMs: round * ROUND_MS, ...settled });
  return {
    finalRound: async () => closed(newest < WINDOW_ROUNDS ? ++newest : newest),
    inbox: async (round) => ({
      round: closed(round),
      transactions: round === 1n ? [{ payload: notice() }] : [],
    }),
    learnClosingProofs: async () => {},
    force: async ({ payload }) => {
      taken.push({ round: newest + 1n, payload: Buffer.from(payload) });
      return { position: new sdk.Position(newest + 1n, 0) };
    },
  };
}

/** Passes twenty seconds of the mocked clock. */
async function pass(t) {
  for (let second = 0; second < 20; second++) {
    await setImmediate();
    t.mock.timers.tick(1_000);
  }
}

test("a wait presents in time in the shortest window", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: Date.now() });
  const [warn, taken] = [t.mock.method(console, "warn", () => {}), []];
  await new Restarts(trusted("1"), stalledLedger(taken)).minding(held, undefined, () => pass(t));
  assert.deepEqual([taken.map(({ round }) => round), warn.mock.callCount()], [[4n], 1]);
  assert.ok(taken[0].payload.subarray(-held.bytes.length).equals(held.bytes));
});

for (const code of ["expired", "clock_ahead", "read_only", "malformed"]) {
  test(`a wait presents again after the refusal ${code}`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: Date.now() });
    for (const level of ["warn", "error"]) t.mock.method(console, level, () => {});
    const taken = [];
    const ledger = stalledLedger(taken);
    const refuse = () => Promise.reject(new sdk.Refusal(code, "no"));
    t.mock.method(ledger, "force", refuse, { times: 1 });
    await new Restarts(trusted("1"), ledger).minding(held, undefined, () => pass(t));
    assert.equal(taken.length, 1);
  });
}

for (const errorMs of [-600_000, 600_000]) {
  test(`a holder can present although its clock is ${errorMs} ms off`, async () => {
    const taken = [];
    const ledger = stalledLedger(taken);
    const force = async (transaction) => {
      const leftMs = Number(transaction.expiryMs) - Date.now() - errorMs;
      if (leftMs >= 0 && leftMs <= first.parameters.maxLifetimeMs) return ledger.force(transaction);
      throw new sdk.Refusal(leftMs < 0 ? "expired" : "lifetime_too_long", "no");
    };
    await new Restarts(trusted("1"), { ...ledger, force }).present(held);
    assert.equal(taken.length, 1);
  });
}

test("a wait presents what a stream has had confirmed, and only once", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: Date.now() });
  t.mock.method(console, "warn", () => {});
  const members = { urls: ["a"], all: ["a"], onConfirmed() {} };
  const slots = { tryAcquire: () => true, release() {} };
  const call = (_, transaction) => {
    const confirmed = { ...held, transaction, bytes: transaction.bytes };
    return { result: Promise.resolve(confirmed), cancel() {} };
  };
  const carrier = { committee: first, members, slots, call, maxInFlight: 1 };
  const stream = new OrderedStream(carrier, new sdk.Sender(), 30_000);
  const { preconfirmation } = await stream.submit(stream.sign("cancel"));

  const taken = [];
  const restarts = new Restarts(trusted("1"), stalledLedger(taken));
  const passing = pass(t);
  await Promise.all([0, 1].map(() => restarts.minding(held, undefined, () => passing)));
  assert.equal(taken.filter(({ payload }) => payload.includes(preconfirmation.bytes)).length, 1);
});

test("a wallet that waits for the ledger warns of a window", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: Date.now() });
  const warn = t.mock.method(console, "warn", () => {});
  const [restarts, sender] = [new Restarts(trusted("1"), stalledLedger()), new sdk.Sender()];
  const ledger = {
    force: async () => {},
    fate: async () => ({ status: "unknown" }),
    warningOfRestarts: (signal, wait) => restarts.minding(undefined, signal, wait),
  };
  const wallet = new sdk.Wallet({ options: {}, committee: first }, sender, { ledger });
  const fields = { network: first.network, sender: sender.publicKey, name: "rent", payload: "pay" };
  const order = new sdk.Order({ ...fields, deadlineMs: Date.now() + 60_000 });
  const [payment] = await Promise.all([wallet.force(order, { timeoutMs: 10_000 }), pass(t)]);
  assert.equal(payment.status, "unknown");
  assert.match(warn.mock.calls[0].arguments[0], /the committee is being restarted/);
});

test("settle takes the same position under another header only after a restart", async (t) => {
  const settled = epochVector("settlement_proofs", "of the first epoch, in a round of the third");
  const genuine = epochVector("batches", "height 1").subarray(0, AT.data);
  const rival = Buffer.from(genuine);
  rival[AT.checkpoint] ^= 1;
  rival.set(signature(1, fromHex(hash("header", rival.subarray(0, AT.end)))), AT.signature);
  const slot = settled.subarray(-held.inclusion.bytes.length);
  const file = Buffer.concat([held.bytes.subarray(0, 5), rival, slot, Buffer.of(0)]);
  const other = sdk.verifyPreconfirmation(first, file);

  const { signature: last } = decodeSettlementProof(settled).round;
  const round = base64(settled.subarray(5, Buffer.from(settled).indexOf(last) + last.length));
  const settle = async (closingProofs, unsettledAnswers = 0) => {
    const { urls } = await serve(t, (response, { pathname, searchParams }) => {
      const body = {
        "/v1/epochs": {
          closing_proofs: base64(searchParams.get("after") === "1" ? closingProofs : []),
        },
        "/v1/settlements": { final_round: round, header_paths: [base64([0])] },
        "/v1/status": { settled: { final_round: round } },
        "/v1/rounds/1": { inbox: round },
        "/v1/feed": { type: "batch", certified_header: base64(genuine) },
      }[pathname];
      if (pathname === "/v1/settlements" && unsettledAnswers-- > 0) {
        response.writeHead(404, { "content-type": "application/json" });
        return response.end(JSON.stringify({ code: "not_found", message: "not yet" }));
      }
      if (pathname === "/v1/feed") return response.end(`${JSON.stringify(body)}\n`);
      answers(body ?? { stage: "settled", proof: base64(settled) })(response);
    });
    return new sdk.Ledger(first, urls[0], { memberUrls: urls }).settle([other]);
  };
  const error = await settle([]).then(assert.fail, (error) => error);
  assert.ok(error instanceof sdk.SafetyViolation, error);
  assert.ok(sdk.verifyEvidence(first, error.evidence).culprits.length > first.maxFaulty);
  const closingProofs = fromHex(epochVectors.verifiers["1_to_2"].closing_proofs);
  // Its old height may settle between two of the questions.
  for (const unsettledAnswers of [0, 1]) {
    const [kept] = await settle(closingProofs, unsettledAnswers);
    assert.deepEqual([kept?.id, kept?.position], [other.id, other.position]);
  }
});
