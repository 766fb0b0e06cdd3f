import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import {
  BrokenPromise,
  Client,
  findEvidence,
  Ledger,
  Position,
  Refusal,
  Sender,
  verifyPreconfirmation,
  verifySettlementProof,
} from "@larkspur/sdk";

import { answers, base64, floods, freezes, hangsUp, inTurn, refuses, serve } from "./fakes.js";
import { committees, vector } from "./vectors.js";

const committee = committees.of_4;
const good = verifyPreconfirmation(committee, vector("preconfirmations", "with its transaction"));
const confirms = answers({ preconfirmation: base64(good.bytes) });
const forges = answers({ preconfirmation: base64(good.bytes.with(300, good.bytes[300] ^ 1)) });

/** Unless a test is about hedging, a busy machine must not set it off. */
async function clientOf(t, behaviours, hedgeAfterMs = 60_000) {
  const { urls, calls } = await serve(t, ...behaviours);
  return { client: new Client(committee, { memberUrls: urls, hedgeAfterMs }), calls };
}

const summary = ({ status, refusal }) => `${status} ${refusal.code} ${refusal.retry}`;

const FAULTS = {
  "is overloaded": refuses("overloaded"),
  "falsely refuses for good": refuses("bad_signature"),
  "hangs up": hangsUp,
  "forges a certificate": forges,
  "answers nonsense": answers(null),
  "answers without end": floods,
};

for (const [fault, behaviour] of Object.entries(FAULTS)) {
  test(`a member that ${fault} is passed over, and not asked first again`, async (t) => {
    const { client, calls } = await clientOf(t, [behaviour, confirms]);
    assert.deepEqual(await client.submit(good.transaction), {
      status: "confirmed",
      preconfirmation: good,
    });
    await client.submit(good.transaction);
    assert.deepEqual(calls, [0, 1, 1]);
  });
}

test("frozen members are hedged against", async (t) => {
  const { client } = await clientOf(t, [freezes, freezes, confirms], 20);
  assert.equal((await client.submit(good.transaction)).status, "confirmed");
});

test("a refusal that may pass is tried again", async (t) => {
  const { client } = await clientOf(t, [inTurn(refuses("segment_full"), confirms)]);
  assert.equal((await client.submit(good.transaction)).status, "confirmed");
});

test("a final refusal takes f+1 members who agree", async (t) => {
  const { client, calls } = await clientOf(t, [
    refuses("malformed"),
    refuses("expired"),
    refuses("expired"),
    confirms,
  ]);
  assert.equal(summary(await client.submit(good.transaction)), "refused expired never");
  assert.deepEqual(calls, [0, 1, 2]);
});

test("if a member may have taken it, only a fault of the bytes is final", async (t) => {
  for (const [code, status] of Object.entries({ bad_signature: "refused", expired: "unknown" })) {
    const { client } = await clientOf(t, [hangsUp, refuses(code), refuses(code)]);
    assert.equal(summary(await client.submit(good.transaction)), `${status} ${code} never`);
  }
});

test("when all refuse until time runs out, it is refused with advice", async (t) => {
  const rests = (response) =>
    answers({ code: "overloaded", retry_after_ms: 5_000 })(response.writeHead(429));
  const { client, calls } = await clientOf(t, [rests, rests]);
  assert.equal(
    summary(await client.submit(good.transaction, { timeoutMs: 3_000 })),
    "refused overloaded elsewhere",
  );
  assert.deepEqual(calls, [0, 1]);
});

for (const [fault, behaviour] of Object.entries({
  freezes,
  "hangs up": hangsUp,
  "says pending": refuses("pending"),
})) {
  test(`if one member ${fault}, others' refusals leave the outcome unknown`, async (t) => {
    const { client } = await clientOf(
      t,
      [behaviour, refuses("expired"), refuses("overloaded")],
      20,
    );
    assert.equal((await client.submit(good.transaction, { timeoutMs: 400 })).status, "unknown");
  });
}

test("a good proof of another transaction confirms nothing", async (t) => {
  const { client } = await clientOf(t, [confirms]);
  const mine = new Sender().sign(committee, "mine");
  assert.equal((await client.submit(mine, { timeoutMs: 1_000 })).status, "unknown");
  await assert.rejects(client.lookup(good.position.plus(1), { timeoutMs: 1_000 }), Refusal);
});

test("a caller can abort", async (t) => {
  const controller = new AbortController();
  const { client } = await clientOf(t, [() => controller.abort()]);
  await assert.rejects(client.submit(good.transaction, { signal: controller.signal }), {
    name: "AbortError",
  });
});

test("one member cannot hide a transaction, but f+1 are believed", async (t) => {
  const hidden = await clientOf(t, [refuses("not_found"), confirms]);
  assert.deepEqual(await hidden.client.lookup(good.id), good);
  const absent = await clientOf(t, [refuses("not_found"), refuses("not_found"), confirms]);
  assert.equal(await absent.client.lookup(good.id), undefined);
});

test("the ledger's stage must come with its own kind of proof", async (t) => {
  const { urls } = await serve(t, answers({ stage: "settled", proof: base64(good.bytes) }));
  await assert.rejects(
    new Ledger(committee, urls[0]).standing(good.id, { timeoutMs: 1_000 }),
    Refusal,
  );
});

test("a position that settles to another transaction is a broken promise", async (t) => {
  const proof = verifySettlementProof(committee, vector("settlement_proofs", "in a later round"));
  const { urls } = await serve(t, answers({ stage: "settled", proof: base64(proof.bytes) }));
  const promised = { ...good, position: Position.parse("0.3") };
  await assert.rejects(new Ledger(committee, urls[0]).waitHonoured(promised), BrokenPromise);
});

test("a pre-confirmation is no evidence against itself", () => {
  assert.equal(findEvidence(good, good), undefined);
});

test("every documented code has its documented advice, and others are internal", () => {
  const page = readFileSync(new URL("../../../docs/integrate/errors.md", import.meta.url), "utf8");
  const rows = [...page.matchAll(/^\| `(\w+)` \| \d+ \| \w+ \| (\w+) \|/gm)];
  assert.ok(rows.length > 20);
  for (const [, code, retry] of rows) {
    const refusal = new Refusal(code, "");
    assert.deepEqual([refusal.code, refusal.retry], [code, retry]);
  }
  assert.equal(new Refusal("constructor", "").code, "internal");
});
