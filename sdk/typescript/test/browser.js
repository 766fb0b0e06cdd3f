// Run with `--conditions=browser`.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "@larkspur/sdk";

import { base64 } from "./fakes.js";
import { committees, vector } from "./vectors.js";

const committee = committees.of_4;
const MEMBER_URL = "http://member";

/** Reads a batch from a feed, lets it poll once, and asserts that it asked the ledger. */
async function asksTheLedger(t, options) {
  const line = { type: "batch", batch: base64(vector("batches", "five entries")) };
  const fetch = t.mock.method(
    globalThis,
    "fetch",
    async () => new Response(`${JSON.stringify(line)}\n`),
  );
  const timers = t.mock.method(globalThis, "setInterval");
  const feed = new Client(committee, { memberUrls: [MEMBER_URL], ...options }).follow({
    fromHeight: 1n,
  });
  await feed.next();
  for (const {
    arguments: [poll],
  } of timers.mock.calls)
    await poll();
  await feed.return();
  const asked = fetch.mock.calls.some(({ arguments: [url] }) =>
    url.startsWith(`${committee.ledger.url}/v1/status`),
  );
  assert.ok(asked, "the ledger was not asked");
}

test("a browser's feed asks the ledger if it is given its URL", (t) =>
  asksTheLedger(t, { ledgerUrl: committee.ledger.url }));

test("a browser's feed asks the ledger by default", (t) => asksTheLedger(t, {}));
