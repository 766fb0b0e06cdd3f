// Many submissions at once over HTTP, through a proxy in front of a real member.

import assert from "node:assert/strict";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";

import { Client, Committee, Sender } from "@larkspur/sdk";

import { answers, refuses, serve } from "./fakes.js";
import { startNetwork } from "./network.js";

const network = await startNetwork();
const committee = Committee.parse(network.committeeText);
after(network.stop);
/** A client that learnt of a change would send everything again. */
const trusted = await new Client(committee).refreshCommittees();

/** `change` may alter a list of answers. */
const proxy =
  (change = (same) => same) =>
  async (response, { pathname }) => {
    const request = { method: "POST", body: await buffer(response.req) };
    const answer = await fetch(network.members[0] + pathname, request);
    const body = await answer.json();
    answers(Array.isArray(body) ? change(body) : body)(response.writeHead(answer.status));
  };

/** Submits `count` at once, and one that has expired. Returns the number of each proxy called. */
async function submit(t, count, payloadBytes, ...proxies) {
  const { urls, calls } = await serve(t, ...proxies);
  const client = new Client(trusted, { memberUrls: urls, httpOnly: true, hedgeAfterMs: 60_000 });
  const sender = new Sender();
  const sent = await sender.signAll(committee, Array(count).fill(new Uint8Array(payloadBytes)));
  const expired = sender.sign(committee, "", { expiryMs: 1n });
  const all = proxies.length === 1 ? sent.toSpliced(2, 0, expired) : sent;
  const outcomes = await Promise.all(all.map((it) => client.submit(it)));
  assert.deepEqual(
    outcomes.map(({ preconfirmation, refusal }) => preconfirmation?.id ?? refusal.code),
    all.map((it) => (it === expired ? "expired" : it.id)),
  );
  return calls;
}

test("they share requests that a member takes, and each has its own outcome", async (t) => {
  assert.ok((await submit(t, 1_200, 8, proxy())).length < 20);
  assert.ok((await submit(t, 30, 65_536, proxy())).length < 20);
});

test("a member of the first release gets them one by one", async (t) => {
  const old = (response, url) =>
    (url.pathname === "/v1/submissions" ? refuses("unknown_path") : proxy())(response, url);
  await submit(t, 5, 8, old);
});

const FAULTS = {
  reverses: (list) => list.reverse(),
  shortens: (list) => list.slice(0, 1),
  blanks: (list) => list.fill(null),
  replaces: (list) => list[0],
};

for (const [fault, change] of Object.entries(FAULTS)) {
  test(`a member that ${fault} the list of answers is passed over`, async (t) => {
    assert.ok((await submit(t, 5, 8, proxy(change), proxy())).includes(1));
  });
}
