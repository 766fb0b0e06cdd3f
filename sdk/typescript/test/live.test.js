import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { promisify } from "node:util";

import {
  Client,
  Committee,
  Position,
  Sender,
  verifyForcedReceipt,
  verifyPreconfirmation,
} from "@larkspur/sdk";

import { GrpcSubmitter } from "../dist/node/stream.js";
import { Ledger, binary, needsStandIn, startNetwork } from "./network.js";

const network = await startNetwork();
after(network.stop);

const committee = Committee.parse(network.committeeText);
const ledger = new Ledger(committee);
/** For offline checks. */
const trusted = await new Client(committee).refreshCommittees();
const sender = new Sender();
/** It starts with member 0. */
const newClient = () => new Client(committee, { memberUrls: network.members });

async function confirm(client, transaction) {
  const outcome = await client.submit(transaction);
  assert.equal(outcome.status, "confirmed", outcome.refusal?.message);
  return outcome.preconfirmation;
}

test("either kind of certificate can be asked for, and an early one is upgraded", async () => {
  for (const httpOnly of [false, true]) {
    const client = (certificate) => new Client(committee, { certificate, httpOnly });
    const final = await confirm(client("final"), sender.sign(committee, "pay 1 to Bo"));
    assert.equal(final.certified.kind, "final");
    // The final certificate may come first now and then, but not every time.
    const [hasty, proofs] = [client("early"), []];
    while (proofs.length < 20 && proofs.at(-1)?.certified.kind !== "early") {
      proofs.push(await confirm(hasty, sender.sign(committee, "pay 2 to Bo")));
    }
    const early = proofs.at(-1);
    const { certified, position } = verifyPreconfirmation(
      trusted,
      (await hasty.upgrade(early)).bytes,
    );
    assert.deepEqual(
      [early.certified.kind, certified.kind, position],
      ["early", "final", early.position],
    );
  }
});

test("a payment is confirmed, found, accepted by the command line, and settled", async () => {
  const client = newClient();
  const transaction = sender.sign(committee, "pay 5 to Bo");
  const preconfirmation = await confirm(client, transaction);
  const { id, position, bytes } = preconfirmation;
  assert.deepEqual((await confirm(new Client(committee), transaction)).position, position);

  const file = join(network.scratch, "payment.lkpc");
  writeFileSync(file, bytes);
  const closings = join(network.scratch, "epochs.lkcp");
  writeFileSync(closings, trusted.closingProofs);
  await promisify(execFile)(binary, [
    "verify",
    file,
    "--committee",
    network.committeePath,
    "--closing-proofs",
    closings,
  ]);

  assert.equal((await ledger.waitHonoured(preconfirmation)).stage, "settled");
  assert.deepEqual((await client.lookup(id)).position, position);
  assert.deepEqual((await client.lookup(position)).transaction, transaction);
  assert.equal(await client.lookup(new Position(1_000_000n, 0)), undefined);
  assert.equal(await ledger.inclusion(sender.sign(committee, "never sent").id), undefined);
});

test("the largest payload goes through", async () => {
  const payload = new Uint8Array(committee.parameters.maxPayloadBytes).fill(7);
  const { transaction } = await confirm(newClient(), sender.sign(committee, payload));
  assert.deepEqual(transaction.payload, payload);
});

test("one stream keeps its order across requests", async (t) => {
  // On a busy machine a member may refuse some, or fall silent. Those go to another stream.
  const moved = new Map();
  const { submit } = GrpcSubmitter.prototype;
  t.mock.method(GrpcSubmitter.prototype, "submit", function (transaction, onSilence) {
    const note = (why) => moved.has(transaction.id) || moved.set(transaction.id, why);
    const call = submit.call(this, transaction, () => (note("silent"), onSilence()));
    call.result.catch(({ code }) => note(code));
    return call;
  });
  // Every round must keep the order of what stayed, and in the last round everything must stay.
  let rounds = 0;
  do {
    assert.ok(++rounds <= 3, "the member refuses in every round");
    moved.clear();
    const client = new Client(trusted, { hedgeAfterMs: 60_000 });
    const transactions = Array.from({ length: 1_000 }, () =>
      sender.sign(committee, new Uint8Array(2_000)),
    );
    const proofs = await Promise.all(transactions.map((each) => confirm(client, each)));
    for (const why of moved.values()) assert.match(why, /^(stalled|overloaded|silent)$/);
    const stayed = proofs.filter(({ id }) => !moved.has(id));
    stayed
      .slice(1)
      .forEach(({ position }, index) => assert.ok(position.compare(stayed[index].position) > 0));
    assert.deepEqual(verifyPreconfirmation(trusted, proofs[999].bytes), proofs[999]);
  } while (moved.size > 0);
});

test("HTTP, as in a browser, gives the same position as the stream", async () => {
  const transaction = sender.sign(committee, "pay 5 to Bo");
  const { position } = await confirm(new Client(committee, { httpOnly: true }), transaction);
  assert.deepEqual((await confirm(newClient(), transaction)).position, position);
});

test("what no member may take is refused for good, with its code", async () => {
  const good = sender.sign(committee, "forged");
  const cases = {
    bad_signature: { ...good, bytes: good.bytes.with(62, 0) },
    expired: sender.sign(committee, "late", { expiryMs: BigInt(Date.now() - 60_000) }),
    lifetime_too_long: sender.sign(committee, "early", {
      expiryMs: BigInt(Date.now() + 3_600_000),
    }),
    ledger_only: sender.sign(committee, "not for members", { ledgerOnly: true }),
  };
  // A hedged call that is still open would rightly leave an expiry's outcome unknown.
  const client = new Client(committee, { hedgeAfterMs: 60_000 });
  for (const [code, transaction] of Object.entries(cases)) {
    const { status, refusal } = await client.submit(transaction);
    const retry = code === "bad_signature" ? "never" : "check_fate";
    assert.deepEqual([status, refusal.code, refusal.retry], ["refused", code, retry]);
  }
  if (committee.ledger.contract) return;
  await assert.rejects(ledger.force(cases.bad_signature), { code: "bad_signature" });
});

test("a committee-only transaction is confirmed, and cannot be forced", needsStandIn, async () => {
  const quote = sender.sign(committee, "bid 99", { committeeOnly: true });
  await assert.rejects(ledger.force(quote), { code: "committee_only" });
  await confirm(newClient(), quote);
  const both = { ledgerOnly: true, committeeOnly: true };
  assert.throws(() => sender.sign(committee, "", both), RangeError);
});

test("an expired transaction is proved dead, and a confirmed one settled", async () => {
  const late = sender.sign(committee, "late", { expiryMs: BigInt(Date.now() - 60_000) });
  const [live, unsent] = [sender.sign(committee, "live"), sender.sign(committee, "unsent")];
  const preconfirmation = await confirm(newClient(), live);
  assert.equal((await ledger.waitFate(late)).status, "dead");
  assert.equal((await ledger.waitFate(live)).status, "settled");
  assert.equal((await ledger.fate(unsent)).status, "unknown");
  assert.equal((await ledger.waitHonoured(preconfirmation)).id, live.id);
});

test("a ledger that submits whatever it is shown cannot make a payment", async (t) => {
  const proxy = createServer(async (request, response) => {
    const body = request.method === "POST" ? await text(request) : undefined;
    const init = { method: request.method, body, headers: { "content-type": "application/json" } };
    if (body) await (await fetch(`${network.members[0]}/v1/transactions`, init)).text();
    const answer = await fetch(committee.ledger.url + request.url, init);
    pipeline(answer.body, response.writeHead(answer.status), () => {});
  });
  t.after(() => proxy.close().closeAllConnections());
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const overheard = new Ledger(committee, `http://127.0.0.1:${proxy.address().port}`);
  const unsent = sender.sign(committee, "asked about", { expiryMs: BigInt(Date.now() + 3_000) });
  assert.equal((await overheard.waitFate(unsent)).status, "dead");
});

test("pre-confirmations of several batches are joined to their settlement", async () => {
  const [client, held] = [newClient(), []];
  for (let batch = 0; batch < 3; batch++) {
    const pair = ["a", "b"].map((payload) => confirm(client, sender.sign(committee, payload)));
    held.unshift(...(await Promise.all(pair)));
  }
  for (const each of held.slice(0, 2)) await ledger.waitHonoured(each);
  const header = { ...held[0].certified.header, height: 1n << 60n };
  const [unsettled, ...proofs] = await ledger.settle([
    { ...held[0], certified: { header } },
    ...held,
  ]);
  assert.equal(unsettled, undefined);
  const place = ({ id, position }) => [id, position];
  const verified = await Promise.all(proofs.map(({ bytes }) => new Ledger(trusted).verify(bytes)));
  assert.deepEqual(verified.map(place), held.map(place));
  const moved = { ...held[0], inclusion: held[5].inclusion };
  await assert.rejects(ledger.settle([moved], { timeoutMs: 2_000 }), /not in the slot/);
});

test("a forced transaction settles where its receipt says", needsStandIn, async () => {
  const transaction = sender.sign(committee, "withdraw", { ledgerOnly: true });
  const receipt = await ledger.force(transaction);
  assert.equal(verifyForcedReceipt(committee, receipt.bytes).id, transaction.id);
  assert.deepEqual((await ledger.waitSettled(transaction.id)).position, receipt.position);
});

test("submitting and following go on when their member is killed", async () => {
  const client = newClient();
  const failovers = [];
  const feed = newClient().follow({ fromHeight: 1n, onFailover: (url) => failovers.push(url) });
  const events = [(await feed.next()).value];

  const submit = (count) =>
    Array.from({ length: count }, () => confirm(client, sender.sign(committee, "order")));
  const before = submit(20);
  await Promise.race(before);
  network.kill(0);
  const promised = await Promise.all([...before, ...submit(20)]);

  const missing = new Map(promised.map(({ id, position }) => [id, position]));
  for await (const event of feed) {
    events.push(event);
    for (const {
      transaction: { id },
      position,
    } of event.entries ?? []) {
      if (missing.get(id)?.equals(position)) missing.delete(id);
    }
    if (missing.size === 0) break;
  }
  const heights = events.flatMap(({ header }) => (header ? Number(header.height) : []));
  assert.deepEqual(
    heights,
    heights.map((_, index) => index + 1),
  );
  assert.equal(failovers[0], network.members[0]);
  await Promise.all(promised.map((preconfirmation) => ledger.waitHonoured(preconfirmation)));
});

test(
  "with the whole committee dead, the outcome is unknown and forcing still works",
  needsStandIn,
  async () => {
    [1, 2, 3].forEach(network.kill);
    const transaction = sender.sign(committee, "get me out");
    assert.equal((await newClient().submit(transaction, { timeoutMs: 1_000 })).status, "unknown");

    let status = await ledger.force(transaction);
    while (status.stage === "accepted") status = await ledger.inclusion(transaction.id);
    assert.equal(status.stage, "settled_ahead");
  },
);
