// The client while a real committee moves its certificates to ML-DSA.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import * as sdk from "@larkspur/sdk";

import { startNetwork } from "./network.js";

const script = fileURLToPath(new URL("../../change-scheme.sh", import.meta.url));

test("the first file follows a change of scheme, over gRPC and HTTP", async (t) => {
  const network = await startNetwork();
  const [committee, sender] = [sdk.Committee.parse(network.committeeText), new sdk.Sender()];
  const clients = [false, true].map((httpOnly) => new sdk.Client(committee, { httpOnly }));
  t.after(async () => {
    for (const client of clients) client.close();
    await network.stop();
  });
  const { preconfirmation: old } = await clients[0].submit(sender.sign(committee, "before"));
  const dir = dirname(network.committeePath);
  await promisify(execFile)(script, [dir]);

  const newest = sdk.Committee.parse(readFileSync(join(dir, "newest.json")));
  let last;
  for (const client of clients) {
    // Were each to come with its certificate, the list would be too long to be read.
    const signed = Array.from({ length: 450 }, (_, at) => sender.sign(committee, "x".repeat(at)));
    const outcomes = await Promise.all(signed.map((it) => client.submit(it)));
    const held = outcomes.map((it) => sdk.verifyPreconfirmation(newest, it.preconfirmation.bytes));
    assert.deepEqual(
      held.map((it) => it.id),
      signed.map((it) => it.id),
    );
    last = held.at(-1);
    assert.equal(last.certified.signature.length, 2 * 3 * 3_309);
  }

  await new sdk.Ledger(newest).waitHonoured(last);
  for await (const event of clients[0].follow({ fromHeight: old.certified.header.height })) {
    if (event.type === "batch" && event.entries.some((it) => it.transaction.id === last.id)) break;
  }
  assert.throws(() => sdk.verifyPreconfirmation(newest, old.bytes), { code: "wrong_epoch" });
  const [anchored] = await new sdk.Ledger(newest).reanchor([old.bytes]);
  assert.deepEqual(sdk.verifySettlementProof(newest, anchored.bytes).position, old.position);
});
