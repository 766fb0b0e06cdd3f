// The fate of a transaction whose id the server has forgotten, or denies.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, Committee, Position, Refusal, Sender } from "@larkspur/sdk";

import { Search, Searches } from "../dist/search.js";
import { refuses, serve } from "./fakes.js";
import { Ledger, startNetwork } from "./network.js";
import { committees } from "./vectors.js";

class Unhelped extends Ledger {
  async inclusion(key, options) {
    if (typeof key !== "string") return super.inclusion(key, options);
    if (!this.committee.ledger.contract) throw new Refusal("pruned", "There is no such id.");
    return undefined;
  }
}

test("the settled log shows what was paid and what is dead", async (t) => {
  const network = await startNetwork();
  t.after(network.stop);
  const [committee, sender] = [Committee.parse(network.committeeText), new Sender()];
  const [client, ledger] = [new Client(committee), new Unhelped(committee)];
  await client.submit(sender.sign(committee, "connect"));
  const expiryMs = BigInt(Date.now() + 10_000);
  const [paid, unsent] = [1, 2].map(() => sender.sign(committee, "5", { expiryMs }));
  const { position } = (await client.submit(paid)).preconfirmation;
  assert.deepEqual((await ledger.waitFate(paid)).inclusion?.position, position);
  assert.equal((await ledger.waitFate(unsent)).status, "dead");
});

test("a search does not collect from unproved batches until they end", async (t) => {
  const { urls } = await serve(t, (response, { pathname }) => {
    if (pathname !== "/v1/feed") return refuses("not_found")(response);
    response.end(`${JSON.stringify({ type: "batch", batch: "AA==", certified_header: "AA==" })}\n`);
  });
  const transaction = new Sender().sign(committees.of_4, "5");
  const certified = { header: { height: 1n, logTimeMs: 1n, digest: "head" } };
  const verifier = {
    committees: { nearest: () => committees.of_4 },
    certifiedHeader: () => certified,
    batchData: () => ({ certified, entries: [{ transaction }] }),
  };
  const round = { settledHeight: 1n, settledDigest: "head" };
  const source = { url: urls[0], signal: t.signal, verifier };
  const finding = new Searches().find(transaction, round, source);
  await assert.rejects(finding, { code: "not_found" });
  const beyond = new Searches().find(transaction, { ...round, settledHeight: 0n }, source);
  await assert.rejects(beyond, /beyond the settled/);
});

/** A search's first feed gives one batch. Later ones fail with `code`. */
async function interruptedSearch(t, code) {
  const { urls } = await serve(t, (response, { searchParams }) => {
    if (searchParams.get("height") !== "1") return refuses(code)(response);
    response.end(`${JSON.stringify({ type: "batch", batch: "AA==", certified_header: "AA==" })}\n`);
  });
  const certified = { header: { height: 1n, logTimeMs: 1n, digest: "head" } };
  const begin = t.mock.fn(() => certified);
  const verifier = {
    committees: { nearest: () => committees.of_4 },
    certifiedHeader: begin,
    batchData: () => ({ certified, entries: [] }),
  };
  const [searches, round] = [new Searches(), { settledHeight: 1n, settledDigest: "head" }];
  const source = { url: urls[0], signal: t.signal, verifier };
  const find = (minute) => {
    const sought = { sender: "ab", expiryMs: BigInt(minute + 1) * 60_000n };
    return assert.rejects(searches.find(sought, round, source), Refusal);
  };
  return { find, begin: begin.mock };
}

test("a search that was led to a pruned height begins again", async (t) => {
  const { find, begin } = await interruptedSearch(t, "pruned");
  for (let calls = 0; calls < 3; calls++) await find(0);
  assert.equal(begin.callCount(), 2);
});

test("searches that take turns do not evict each other", async (t) => {
  const { find, begin } = await interruptedSearch(t, "overloaded");
  for (let calls = 0; calls < 34; calls++) await find(calls % 17);
  assert.equal(begin.callCount(), 18);
});

test("a position in the log displaces a forced slot that was read before", () => {
  const search = new Search({});
  for (const round of [2n, 1n, 2n]) search.add(new Position(round, 0), { id: "id" });
  assert.equal(`${search.found.get("id")}`, "1:0");
});
