// The wallet against a real committee, whose log says how often each order was paid.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  Client,
  Committee,
  Order,
  Refusal,
  RemoteSender,
  Sender,
  verifyBatch,
  verifyPayment,
  verifyPreconfirmation,
  Wallet,
} from "@larkspur/sdk";

import { signal } from "./fakes.js";
import { Ledger, needsStandIn, startNetwork } from "./network.js";
import { committees, vector } from "./vectors.js";

const network = await startNetwork();
const committee = Committee.parse(network.committeeText);
const [client, ledger] = [new Client(committee), new Ledger(committee)];
after(() => (client.close(), network.stop()));

const sender = new Sender(new Uint8Array(32).fill(7));
const PATIENT = { timeoutMs: 120_000 };
const refused = (code) => ({ status: "refused", refusal: new Refusal(code, code) });
const never = () => assert.fail("it must not be called");
const silent = () => new Promise(() => {});
/** Frozen members: a submission ends at its timeout. */
const frozen = async (_, { timeoutMs, signal }) => {
  await sleep(timeoutMs, undefined, { signal });
  return { ...refused("unreachable"), status: "unknown" };
};

/** A new wallet, with some of its client's and its ledger's calls replaced. */
function walletWith({ key = sender, ...calls } = {}) {
  const real = (of, names) =>
    Object.fromEntries(names.map((it) => [it, calls[it] ?? of[it].bind(of)]));
  const through = { options: {}, ...real(client, ["submit", "lookup"]) };
  Object.defineProperty(through, "committee", { get: () => client.committee });
  return new Wallet(through, key, { ledger: real(ledger, ["fate", "force", "warningOfRestarts"]) });
}

function orderFor(payload, inMs = 200_000, fields = {}) {
  const own = { network: committee.network, sender: sender.publicKey, name: "k" };
  return new Order({ ...own, deadlineMs: Date.now() + inMs, payload, ...fields });
}

/** The id at each position that has this payload. */
async function inLog(payload) {
  const { preconfirmation: last } = await client.submit(sender.sign(committee, "the last"));
  const ids = [];
  for await (const { header, entries = [] } of client.follow({ fromHeight: 1n })) {
    for (const { transaction } of entries) {
      if (Buffer.from(payload).equals(transaction.payload)) ids.push(transaction.id);
    }
    if (header?.height >= last.certified.header.height) return ids;
  }
}

/** `tell` returns what callers were told of one order. The log must have just that order's `attempt`. */
function story(name, tell, { inMs, attempt = 0, skip, ...fields } = {}) {
  test(name, { skip }, async () => {
    const order = orderFor(`pay 5 ${randomUUID()}`, inMs, {
      tries: 24,
      stepMs: 200_000,
      ...fields,
    });
    const [payments, id] = [[await tell(order)].flat(), order.attemptId(attempt)];
    await ledger.waitSettled(id);
    const expected = { sender: sender.publicKey, payload: order.payload };
    for (const it of [...payments, await walletWith({ submit: never }).outcome(order, PATIENT)]) {
      assert.equal(expect("paid", it).transaction.id, id);
      const transaction = it.transaction.bytes;
      const sale = await ledger.verifyPayment(it.proof, { ...expected, transaction });
      assert.deepEqual(sale.position, it.position);
    }
    assert.deepEqual(await inLog(order.payload), [id]);
  });
}

function expect(status, payment) {
  assert.equal(payment.status, status);
  return payment;
}

/** A key that cannot be exported, and that signs asynchronously. */
const pair = await crypto.subtle.generateKey("Ed25519", false, ["sign"]);
const signRemotely = (message) => crypto.subtle.sign("Ed25519", pair.privateKey, message);
const remoteKey = Buffer.from(await crypto.subtle.exportKey("raw", pair.publicKey)).toString("hex");

describe("an order is paid once", { concurrency: 4 }, () => {
  story("by copies, at once and later", async ({ bytes }) => {
    const copy = () => new Wallet(new Client(committee), sender).pay(Order.decode(bytes));
    return [...(await Promise.all(Array.from({ length: 8 }, copy))), await copy()];
  });

  story("by processes that are killed when the answer comes", async (order) => {
    const script = `
      import { Client, Committee, Order, Sender, Wallet } from "@larkspur/sdk";
      const client = new Client(Committee.parse(process.argv[1]));
      const submit = client.submit.bind(client);
      client.submit = (it) => submit(it).then(() => process.kill(process.pid, "SIGKILL"));
      await new Wallet(client, new Sender(new Uint8Array(32).fill(7))).pay(Order.decode(process.argv[2]));`;
    const flags = ["--input-type=module", "-e", script, network.committeeText, order.toJSON()];
    const run = () =>
      once(spawn(process.execPath, flags, { cwd: import.meta.dirname, stdio: "inherit" }), "exit");
    assert.deepEqual(await Promise.all([run(), run()]), Array(2).fill([null, "SIGKILL"]));
    return walletWith().pay(order);
  });

  story(
    "by a copy that comes after its attempt has expired",
    async (order) => {
      const paid = await walletWith().pay(order);
      await ledger.waitFate(sender.sign(committee, "", { expiryMs: order.deadlineMs }));
      return [paid, await walletWith().pay(order, PATIENT)];
    },
    { inMs: 10_000 },
  );

  story("by a standby that was asked before", async (order) => {
    const standby = walletWith();
    expect("unknown", await standby.outcome(order));
    assert.deepEqual(await inLog(order.payload), []);
    return [await walletWith().pay(order), await standby.pay(order)];
  });

  story(
    "by late callers, who ask about dead attempts only once",
    async (order) => {
      let asked = 0;
      const counting = walletWith({ fate: (...call) => (asked++, ledger.fate(...call)) });
      const payments = await Promise.all(
        [counting, walletWith()].map((it) => it.pay(order, PATIENT)),
      );
      const [before, again] = [asked, await counting.pay(order)];
      assert.ok(before >= 3 && asked === before);
      return [...payments, again];
    },
    { inMs: -500_000, attempt: 3 },
  );

  story(
    "if its tries are raised after it has lapsed",
    async (order) => {
      const [wallet, once] = [walletWith(), new Order({ ...order, tries: 1 })];
      expect("lapsed", await wallet.pay(once, PATIENT));
      expect("lapsed", await walletWith({ submit: never }).outcome(once, PATIENT));
      assert.deepEqual(await inLog(order.payload), []);
      return wallet.pay(order);
    },
    { inMs: -1_000, attempt: 1 },
  );

  story("if members call it expired, and it settles", async (order) => {
    const submit = async (it) => (await client.submit(it), refused("expired"));
    const payment = await walletWith({ submit, force: silent }).pay(order, PATIENT);
    assert.equal(Buffer.from(payment.proof).toString("latin1", 0, 4), "LKSP");
    return payment;
  });

  story(
    "if members call it expired, and it is forced later",
    async (order) => {
      const wallet = walletWith({ submit: async () => refused("expired") });
      expect("unknown", await wallet.pay(order, { timeoutMs: 2_500 }));
      return walletWith({ submit: never }).force(order, PATIENT);
    },
    { ...needsStandIn, stepMs: 1_000 },
  );

  story("after a refusal of what a member sends on", async (order) => {
    const submit = async (it) => (await client.submit(it), refused("token_expired"));
    const unheard = walletWith({ submit, fate: silent, lookup: silent });
    const { refusal } = expect("unknown", await unheard.pay(order, { timeoutMs: 2_500 }));
    assert.equal(refusal.code, "token_expired");
    expect("paid", await walletWith({ submit, fate: silent }).pay(order));
    await ledger.waitSettled(order.attemptId(0));
    return Promise.all(
      ["fate", "lookup"].map((gone) => walletWith({ [gone]: silent }).outcome(order)),
    );
  });

  story(
    "if members are silent until it would expire",
    (order) => walletWith({ submit: frozen }).pay(order, PATIENT),
    { ...needsStandIn, inMs: 8_000 },
  );

  story(
    "if it is ledger-only, and its first attempt has expired",
    (order) => walletWith({ submit: never }).pay(order, PATIENT),
    { ...needsStandIn, inMs: -1_000, ledgerOnly: true, attempt: 1 },
  );

  story(
    "if the ledger first says inbox_full",
    (order) => {
      const refusals = ["inbox_full", "inbox_full"];
      const force = async (...call) => {
        if (refusals.length > 0) throw new Refusal(refusals.pop(), "The round has no room.");
        return ledger.force(...call);
      };
      return walletWith({ force }).force(order, PATIENT);
    },
    needsStandIn,
  );

  story("if the ledger's address refuses for good", (order) => {
    const [asked, answers] = [signal(), [refused("overloaded")]];
    const fate = async () => {
      asked.resolve();
      throw new Refusal("unknown_path", "No such route.");
    };
    const submit = async (...call) =>
      answers.pop() ?? asked.promise.then(() => client.submit(...call));
    return walletWith({ submit, fate }).pay(order);
  });

  story("if one member falsely says that it has a position", (order) => {
    const lies = [{ ...refused("already_sequenced"), status: "unknown" }];
    return walletWith({ submit: async (it) => lies.pop() ?? client.submit(it) }).pay(order);
  });
});

for (const errorMs of [8 * 3_600_000, -600_000]) {
  test(`a clock that is ${errorMs} ms off changes no attempt`, async (t) => {
    const [order, { now }] = [orderFor(randomUUID(), -1_000, { tries: 24, stepMs: 200_000 }), Date];
    t.mock.method(Date, "now", () => now() + errorMs);
    const { transaction } = expect("paid", await walletWith().pay(order, PATIENT));
    t.mock.restoreAll();
    assert.equal((await walletWith().pay(order, PATIENT)).transaction.id, transaction.id);
    assert.deepEqual(await inLog(order.payload), [order.attemptId(1)]);
  });
}

test("an early call says when to call again", async () => {
  const { maxLifetimeMs } = (await client.refreshCommittees()).newest.parameters;
  const order = orderFor(randomUUID(), 3_600_000);
  const early = expect("unknown", await walletWith().pay(order, { timeoutMs: 1_000_000 }));
  assert.equal(early.refusal.code, "lifetime_too_long");
  assert.equal(early.retryAtMs, Number(order.deadlineMs) - maxLifetimeMs);
  expect("paid", await walletWith().pay(orderFor("soon", maxLifetimeMs + 3_000), PATIENT));
});

test("a wallet takes only its own orders, and two names are two payments", async () => {
  const [wallet, order] = [walletWith(), orderFor(randomUUID())];
  for (const call of ["pay", "force", "outcome"]) {
    await assert.rejects(
      wallet[call](new Order({ ...order, sender: remoteKey })),
      /another sender/,
    );
    await assert.rejects(wallet[call](new Order({ ...order, network: "00".repeat(8) })), {
      code: "wrong_network",
    });
  }
  const names = ["a", "A", "\ufeffa", "a\0", "é".repeat(50)];
  await Promise.all(names.map((name) => wallet.pay(new Order({ ...order, name }))));
  assert.equal((await inLog(order.payload)).length, names.length);
});

test("a call ends when its signal aborts", async () => {
  const controller = new AbortController();
  const fate = () => (controller.abort(), silent());
  const wallet = walletWith({ submit: async () => refused("overloaded"), fate });
  await assert.rejects(wallet.pay(orderFor("x"), controller), { name: "AbortError" });
});

test("open orders take turns at the ledger", async () => {
  let [asking, most] = [0, 0];
  const fate = async () => {
    most = Math.max(most, ++asking);
    await sleep(10);
    return (asking--, { status: "unknown" });
  };
  const wallet = walletWith({ fate, lookup: async () => undefined });
  await Promise.all(Array.from({ length: 200 }, (_, it) => wallet.outcome(orderFor(`${it}`))));
  assert.equal(most, 32);
});

test("a remote sender pays, and keeps a stream's order", async () => {
  const late = (message) => sleep(message[46] / 25).then(() => signRemotely(message));
  const [key, payload] = [new RemoteSender(remoteKey, late), randomUUID()];
  const paid = await walletWith({ key }).pay(orderFor(payload, 200_000, { sender: remoteKey }));
  const stream = client.stream(key);
  const signed = await Promise.all(Array.from({ length: 50 }, () => stream.signAsync(payload)));
  assert.ok(signed.slice(1).every(({ after }, before) => after === signed[before].id));
  for (const it of await Promise.all(signed.map((it) => stream.submit(it))))
    expect("confirmed", it);
  assert.deepEqual(
    await inLog(payload),
    [paid.transaction, ...signed].map(({ id }) => id),
  );
  expect("confirmed", await client.submit(await key.sign(committee, "")));
  assert.throws(() => stream.sign(""), /signAsync/);
});

test("a remote sender that fails, or has another key, sends nothing", async () => {
  for (const [sign, error] of [
    [() => Promise.reject(new Error("no access")), /no access/],
    [silent, /in time/],
    [async () => new Uint8Array(1), { code: "bad_signature" }],
    [signRemotely, { code: "bad_signature" }],
  ]) {
    const wallet = walletWith({ key: new RemoteSender(sender.publicKey, sign), submit: never });
    await assert.rejects(
      wallet.pay(orderFor("x"), sign === silent ? { timeoutMs: 100 } : {}),
      error,
    );
  }
});

test("an older program is told how to upgrade", async () => {
  assert.throws(() => Wallet.create("wallet"), /larkspur wallet export/);
  for (const store of ["wallet", { create: never, read: never, names: never }]) {
    assert.throws(() => new Wallet(client, sender, store), /larkspur wallet export/);
  }
  await assert.rejects(walletWith().pay("order 17", "pay 5"), /larkspur wallet export/);
});

test("a till takes only the payment that it expects", needsStandIn, async () => {
  // The ledger's proof must not come first, as only a pre-confirmation shows its transaction.
  const pay = (name) => walletWith({ fate: silent }).pay(orderFor("pay 5", 200_000, { name }));
  const [paid, other] = await Promise.all([pay("a"), pay("b")]);
  const expected = { sender: sender.publicKey, payload: "pay 5" };
  const check = (proof, change) =>
    verifyPayment(client.committees, proof, { ...expected, ...change });
  assert.equal(check(paid.proof, { sender: null }).transaction.id, paid.transaction.id);
  assert.throws(() => check(paid.proof, { sender: undefined }), TypeError);
  assert.throws(() => check(paid.proof, { sender: new Sender().publicKey }), /another sender/);
  assert.throws(() => check(paid.proof, { payload: "pay 50" }), /another payload/);
  const { bytes } = await ledger.waitSettled(paid.transaction.id);
  assert.throws(() => check(bytes), /does not show/);
  assert.throws(
    () => check(bytes, { transaction: other.transaction.bytes }),
    /another transaction/,
  );
  const forced = sender.sign(committee, "pay 5");
  const receipt = await ledger.force(forced);
  assert.throws(() => check(receipt.bytes, { transaction: forced.bytes }), { code: "malformed" });
});

test("outcomes, payments and a feed's events can be written as JSON", async () => {
  const viaJson = (value) => JSON.parse(JSON.stringify(value));
  const outcome = await client.submit(sender.sign(committee, "x"));
  const { id, position, certified } = outcome.preconfirmation;
  const file = Buffer.from(viaJson(outcome).preconfirmation.preconfirmation, "base64");
  assert.deepEqual(verifyPreconfirmation(client.committees, file).position, position);

  const member = new Client(committee, { memberUrls: network.members.slice(0, 1) });
  const final = await member
    .upgrade(outcome.preconfirmation)
    .then(() => ledger.waitSettled(id))
    .then(() => member.lookup(id));
  assert.deepEqual(
    viaJson(final),
    await (await fetch(`${network.members[0]}/v1/transactions/${id}`)).json(),
  );

  const { refusal } = viaJson(await client.submit(sender.sign(committee, "x", { expiryMs: 1n })));
  assert.deepEqual(
    [refusal.code, refusal.retry, refusal.message.length > 0],
    ["expired", "check_fate", true],
  );
  const paid = await walletWith().pay(orderFor("x"));
  assert.equal(viaJson(paid).proof, Buffer.from(paid.proof).toString("base64"));
  assert.equal(viaJson(paid).transaction.expiryMs, `${paid.transaction.expiryMs}`);
  const reader = new Client(committee, { ethereumUrl: network.ethereumUrl });
  for await (const event of reader.follow({ fromHeight: certified.header.height })) {
    if (event.type === "batch")
      assert.equal(viaJson(event).header.height, `${event.header.height}`);
    else return assert.equal(viaJson(event).round.round, `${event.round.round}`);
  }
});

test("a forced proof gives only a bound on a payment that members may sequence", () => {
  const batch = verifyBatch(committees.of_4, vector("batches", "forced entries and a void slot"));
  const [{ position: slot, transaction }] = batch.entries;
  const expected = { sender: null, payload: transaction.payload, transaction: transaction.bytes };
  const sale = verifyPayment(committees.of_4, vector("forced_proofs", "the first slot"), expected);
  assert.equal(`${sale.position}`, `${slot} or earlier`);
  assert.equal(JSON.parse(JSON.stringify(sale)).position, `${slot} or earlier`);
});
