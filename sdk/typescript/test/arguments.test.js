// A wrong argument fails its own call, at once, and reaches no server.

import assert from "node:assert/strict";
import { test } from "node:test";

import * as sdk from "@larkspur/sdk";

import { base64, confirms, serve } from "./fakes.js";
import { committees, vector } from "./vectors.js";

const committee = committees.of_4;
const file = vector("preconfirmations", "with its transaction");
const good = sdk.verifyPreconfirmation(committee, file);
const { transaction } = good;
const expected = { sender: null, payload: transaction.payload };

const NEVER_RIGHT = [undefined, null, 7, {}];
const NOT_TRANSACTIONS = [
  ...NEVER_RIGHT,
  transaction.bytes,
  JSON.parse(JSON.stringify(transaction)),
];
const NOT_PROOFS = [...NEVER_RIGHT, file, transaction, JSON.parse(JSON.stringify(good))];
const NOT_BYTES = [...NEVER_RIGHT, base64(file), good];
const NOT_KEYS = [...NEVER_RIGHT, transaction, Buffer.from(good.id, "hex")];
const NOT_OPTIONS = [null, 5_000, { timeoutMs: "5000" }, { timeoutMs: NaN }, { signal: {} }];

/** Each call, and the wrong values to try it with. */
function calls(client, ledger) {
  const stream = client.stream(new sdk.Sender());
  const newClient = (options) => new sdk.Client(committee, options);
  return [
    [(it) => client.submit(it), NOT_TRANSACTIONS],
    [(it) => stream.submit(it), NOT_TRANSACTIONS],
    [(it) => ledger.force(it), NOT_TRANSACTIONS],
    [(it) => ledger.fate(it), NOT_TRANSACTIONS],
    [(it) => ledger.waitFate(it), NOT_TRANSACTIONS],
    [(it) => client.upgrade(it), NOT_PROOFS],
    [(it) => ledger.upgrade(it), NOT_PROOFS],
    [(it) => ledger.waitHonoured(it), NOT_PROOFS],
    [(it) => ledger.settle([it]), NOT_PROOFS],
    [(it) => ledger.settle(it), [...NEVER_RIGHT, good]],
    [(it) => client.lookup(it), NOT_KEYS],
    [(it) => ledger.inclusion(it), NOT_KEYS],
    [(it) => ledger.waitSettled(it), NOT_KEYS],
    [(it) => ledger.verify(it), NOT_BYTES],
    [(it) => ledger.verifyPayment(it, expected), NOT_BYTES],
    [(it) => sdk.verifyPayment(committee, it, expected), NOT_BYTES],
    [(it) => sdk.verifyPreconfirmation(committee, it), NOT_BYTES],
    [(it) => sdk.verifySettlementProof(committee, it), NOT_BYTES],
    [(it) => sdk.verifyTransaction(committee, it), NOT_BYTES],
    [(it) => new sdk.Verifier(committee).preconfirmation(it), NOT_BYTES],
    [(it) => sdk.verifyPreconfirmation(it, file), NEVER_RIGHT],
    [(it) => new sdk.Client(it), [...NEVER_RIGHT, "committee.json"]],
    [(it) => client.stream(it), NEVER_RIGHT],
    [(it) => client.submit(transaction, it), NOT_OPTIONS],
    [(it) => client.lookup(good.id, it), NOT_OPTIONS],
    [(it) => client.stream(new sdk.Sender(), it), [...NOT_OPTIONS, { lifetimeMs: "200" }]],
    [(it) => client.follow(it), [...NOT_OPTIONS, { silenceMs: "5" }, { checkEveryMs: NaN }]],
    [(it) => ledger.inclusion(good.id, it), NOT_OPTIONS],
    [(it) => ledger.force(transaction, it), NOT_OPTIONS],
    [(it) => newClient({ memberUrls: it }), ["http://member", [7]]],
    [(it) => newClient({ followerUrls: it }), ["http://follower", [{}]]],
    [newClient, [{ hedgeAfterMs: "500" }, { maxInFlight: "9" }, { certificate: "FINAL" }]],
    [newClient, [{ token: 7 }, { ledgerUrl: {} }]],
    [(it) => new sdk.Ledger(committee, it), [{ ethereumUrl: "http://node" }, 7]],
  ];
}

test("a wrong argument throws, sends nothing, and leaves the client working", async (t) => {
  const { urls, calls: received } = await serve(t, confirms(good), confirms(good));
  const options = { memberUrls: [urls[0]], ledgerUrl: urls[1], httpOnly: true, maxInFlight: 1 };
  const client = new sdk.Client(committee, options);
  const ledger = new sdk.Ledger(committee, urls[0], { memberUrls: [urls[1]] });
  const isPlain = (error) => error instanceof TypeError || error instanceof RangeError;
  for (const [call, values] of calls(client, ledger)) {
    for (const [index, value] of values.entries()) {
      await assert.rejects(async () => call(value), isPlain, `${call}, with value ${index}`);
    }
  }
  assert.ok(!received.includes(0));
  assert.equal((await client.submit(transaction)).status, "confirmed");
});
