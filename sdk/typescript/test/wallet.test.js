// The wallet against a real committee, whose log says how often each payment was made.

import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { createHash, randomUUID } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import { join } from "node:path";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  Client,
  Committee,
  Refusal,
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

const SEED = new Uint8Array(32).fill(7);
const sender = new Sender(SEED);
const refused = (code) => ({ status: "refused", refusal: new Refusal(code, code) });
const crash = () => Promise.reject(new Error("crash"));
const silent = async (_, { signal }) => {
  await once(signal, "abort");
  signal.throwIfAborted();
};

const clientWith = (submit) => ({ committee, committees: client.committees, options: {}, submit });

async function newDirectory() {
  const dir = join(network.scratch, randomUUID());
  return Wallet.create(dir).then(() => dir);
}

/** The ids in the log that have this payload. */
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

/** `tell` returns the payment, which must be all that the log has of it. `faulty` has its own `submit`. */
function story(name, tell, options = {}) {
  test(name, options, async () => {
    const payload = `pay 5 ${randomUUID()}`;
    const dir = await newDirectory();
    const faulty = (submit, lifetimeMs) =>
      new Wallet(clientWith(submit), sender, dir, { ledger, lifetimeMs });
    const payment = await tell({
      wallet: new Wallet(client, sender, dir, committee.ledger.contract && { ledger }),
      faulty,
      payload,
      dir,
    });
    assert.notEqual(payment.status, "unknown");
    if (payment.status === "paid") await ledger.waitSettled(payment.transaction.id);
    assert.deepEqual(
      await inLog(payload),
      payment.status === "paid" ? [payment.transaction.id] : [],
    );
    assert.deepEqual(await faulty(crash).unfinished(), []);
    // The outcome is saved, so it needs no member any more.
    assert.deepEqual(await faulty(crash).cancel("k"), await faulty(crash).pay("k", payload));
    assert.equal((await faulty(crash).cancel("k")).status, payment.status);
    if (payment.status !== "paid") return;
    const expected = { sender: sender.publicKey, payload, transaction: payment.transaction.bytes };
    assert.deepEqual(
      (await new Ledger(committee).verifyPayment(payment.proof, expected)).position,
      payment.position,
    );
    assert.equal(fs.readFileSync(join(dir, "epoch.1.json"), "utf8"), network.committeeText);
    const nobody = "http://127.0.0.1:0";
    const restarted = new Client(committee, { memberUrls: [nobody], ledgerUrl: nobody });
    expect("paid", await new Wallet(restarted, sender, dir).cancel("k"));
  });
}

function expect(status, payment) {
  assert.equal(payment.status, status);
  return payment;
}

describe("a payment is made at most once", { concurrency: 4 }, () => {
  story("by many callers at once", async ({ payload, dir }) => {
    const calls = Array.from({ length: 30 }, () =>
      new Wallet(client, sender, dir).pay("k", payload),
    );
    const payments = await Promise.all(calls);
    assert.equal(new Set(payments.map((it) => it.transaction.id)).size, 1);
    return payments[0];
  });

  story("by processes that are killed when the answer comes", async ({ wallet, payload, dir }) => {
    const script = `
      import { Client, Committee, Sender, Wallet } from "@larkspur/sdk";
      const [, text, dir, payload] = process.argv;
      const client = new Client(Committee.parse(text));
      const submit = client.submit.bind(client);
      client.submit = (it) => submit(it).then(() => process.kill(process.pid, "SIGKILL"));
      const ledger = { waitFate: () => new Promise(() => {}) };
      await new Wallet(client, new Sender(new Uint8Array(32).fill(7)), dir, { ledger }).pay("k", payload);`;
    const flags = ["--input-type=module", "-e", script, network.committeeText, dir, payload];
    const run = () =>
      once(spawn(process.execPath, flags, { cwd: import.meta.dirname, stdio: "inherit" }), "exit");
    assert.deepEqual(await Promise.all([run(), run()]), Array(2).fill([null, "SIGKILL"]));
    const [open, ...others] = await wallet.unfinished();
    assert.deepEqual([open.key, others], ["k", []]);
    return expect("paid", await wallet.pay(open.key, open.payload));
  });

  story("by a call that another overtakes", async ({ wallet, payload, dir }) => {
    let first;
    const submit = async (transaction) => {
      const outcome = await client.submit(transaction);
      first = await wallet.cancel("k");
      return outcome;
    };
    const deaf = { ledger: { committees: ledger.committees, waitFate: silent } };
    const slow = new Wallet(clientWith(submit), sender, dir, deaf);
    const second = await slow.pay("k", payload, { timeoutMs: 120_000 });
    assert.equal(JSON.stringify(second), JSON.stringify(first));
    return first;
  });

  story("with the payload that the call was given", async ({ wallet, faulty, payload }) => {
    await assert.rejects(faulty(crash, 1).pay("k", payload), /crash/);
    const reused = Buffer.from(payload);
    const paying = wallet.pay("k", reused, { timeoutMs: 120_000 });
    reused.fill("x");
    return expect("paid", await paying);
  });

  story("and kept again after its proof is damaged", async ({ wallet, payload, dir }) => {
    const damaged = Buffer.from((await wallet.pay("k", payload)).proof);
    damaged[100] ^= 1;
    fs.writeFileSync(join(dir, "6b.0.proof"), damaged);
    assert.equal((await wallet.unfinished()).length, 1);
    return expect("paid", await wallet.pay("k", payload));
  });

  story("after a crash before it was sent", async ({ wallet, faulty, payload }) => {
    await assert.rejects(faulty(crash).pay("k", payload), /crash/);
    return expect("paid", await wallet.pay("k", payload));
  });

  story("after it has expired unsent", async ({ wallet, faulty, payload }) => {
    let first;
    await assert.rejects(faulty((it) => ((first = it), crash()), 1).pay("k", payload), /crash/);
    assert.equal((await ledger.waitFate(first)).status, "dead");
    return expect("paid", (await Promise.all([1, 2, 3].map(() => wallet.pay("k", payload))))[0]);
  });

  story("if members call it expired, and it settles", async ({ faulty, payload }) => {
    const payment = await faulty(async (it) => (await client.submit(it), refused("expired"))).pay(
      "k",
      payload,
    );
    assert.equal(Buffer.from(payment.proof).toString("latin1", 0, 4), "LKSP");
    return payment;
  });

  story(
    "if members call it expired, and it is forced later",
    async ({ wallet, faulty, payload }) => {
      let kept;
      const keeps = async (it) => ((kept = it), refused("expired"));
      expect("unknown", await faulty(keeps).pay("k", payload, { timeoutMs: 2_500 }));
      expect("unknown", await wallet.cancel("k", { timeoutMs: 500 }));
      await ledger.force(kept);
      return expect("paid", await wallet.cancel("k"));
    },
    needsStandIn,
  );

  story("after a refusal of what a member sends on", async ({ wallet, faulty, payload }) => {
    const submit = async (it) => (void client.submit(it), refused("token_expired"));
    assert.equal(
      expect("unknown", await faulty(submit).pay("k", payload)).refusal.code,
      "token_expired",
    );
    return expect("paid", await wallet.cancel("k"));
  });

  story("or never, if it is refused and cancelled", async ({ wallet, faulty, payload }) => {
    expect("unknown", await faulty(async () => refused("token_expired"), 1_000).pay("k", payload));
    expect("cancelled", await wallet.cancel("k"));
    return expect("cancelled", await wallet.pay("k", payload));
  });

  story("if it races its cancellation", async ({ wallet, payload }) => {
    const [paid, cancelled] = await Promise.all([wallet.pay("k", payload), wallet.cancel("k")]);
    return expect(cancelled.status, paid);
  });

  story(
    "if it is forced while members are silent",
    async ({ faulty, payload }) => {
      let forcing;
      const wallet = faulty((...call) => ((forcing = wallet.force("k", payload)), silent(...call)));
      const paid = await wallet.pay("k", payload);
      assert.equal(paid.transaction.id, (await forcing).transaction.id);
      return paid;
    },
    needsStandIn,
  );

  story(
    "if members are silent until it would expire",
    async ({ faulty, payload }) => {
      return expect("paid", await faulty(silent, 8_000).pay("k", payload, { timeoutMs: 120_000 }));
    },
    needsStandIn,
  );

  story("if the ledger's address refuses for good", async ({ payload, dir }) => {
    const asked = signal();
    const waitFate = async () => {
      asked.resolve();
      throw new Refusal("unknown_path", "No such route.");
    };
    const submit = (...call) => asked.promise.then(() => client.submit(...call));
    const options = { ledger: { committees: ledger.committees, waitFate } };
    return new Wallet(clientWith(submit), sender, dir, options).pay("k", payload);
  });

  story("if one member falsely says that it has a position", async ({ faulty, payload }) => {
    const lies = [{ ...refused("already_sequenced"), status: "unknown" }];
    return expect(
      "paid",
      await faulty(async (it) => lies.pop() ?? client.submit(it)).pay("k", payload),
    );
  });

  story(
    "if it is forced from the start, beside one that is stuck",
    async ({ faulty, payload }) => {
      const [wallet, controller] = [faulty(silent), new AbortController()];
      const stuck = wallet.pay("stuck", "another", { signal: controller.signal });
      const paid = await wallet.force("k", payload);
      assert.equal(paid.transaction.ledgerOnly, true);
      controller.abort();
      await assert.rejects(stuck, { name: "AbortError" });
      await ledger.waitSettled((await wallet.force("stuck", "another")).transaction.id);
      return paid;
    },
    needsStandIn,
  );

  story("if its key is used for something else", async ({ wallet, payload, dir }) => {
    const paid = await wallet.pay("k", payload);
    await assert.rejects(wallet.pay("k", `${payload}0`), { code: "key_reused" });
    await assert.rejects(new Wallet(client, new Sender(), dir).pay("k", payload), {
      code: "key_reused",
    });
    assert.deepEqual(await inLog(`${payload}0`), []);
    return paid;
  });

  story("if its files are damaged", async ({ wallet, payload, dir }) => {
    const paid = await wallet.pay("k", payload);
    const [saved, proof, { bytes }] = [
      join(dir, "6b.0.lktx"),
      join(dir, "6b.0.proof"),
      paid.transaction,
    ];
    for (const damaged of ["", bytes.subarray(0, -1), bytes.with(50, bytes[50] ^ 1)]) {
      fs.writeFileSync(saved, damaged);
      await assert.rejects(wallet.pay("k", payload), { code: "damaged" });
      await assert.rejects(wallet.cancel("k"), { code: "damaged" });
    }
    fs.writeFileSync(saved, bytes);
    fs.writeFileSync(join(dir, "torn.tmp"), bytes.subarray(0, 9));
    fs.truncateSync(proof, 9);
    assert.deepEqual((await wallet.pay("k", payload)).position, paid.position);
    fs.writeFileSync(proof, paid.proof);
    return paid;
  });
});

test("a key is only text, and two keys are two payments", async () => {
  const wallet = new Wallet(client, sender, await newDirectory());
  for (const key of [undefined, 17, "", "é".repeat(51), "\ud800"]) {
    await assert.rejects(wallet.pay(key, "x"), RangeError);
  }
  const keys = ["a", "A", "\ufeffa", "../a", "a\0", "é".repeat(50)];
  const payments = await Promise.all(keys.map((key) => wallet.pay(key, "x")));
  assert.equal(new Set(payments.map((it) => it.transaction.id)).size, keys.length);
});

test("a proof is kept although a later one contradicts it", async () => {
  const dir = await newDirectory();
  const ledger = { committees: client.committees, waitFate: silent };
  const pay = (submit) => new Wallet(clientWith(submit), sender, dir, { ledger }).pay("k", "x");
  const confirmed = (text) => ({
    status: "confirmed",
    preconfirmation: { bytes: Buffer.from(text) },
  });
  const later = await pay(
    async () => (await pay(async () => confirmed("first")), confirmed("second")),
  );
  assert.deepEqual(
    [fs.readFileSync(join(dir, "6b.0.proof"), "utf8"), `${later.proof}`],
    ["first", "second"],
  );
});

test("a till takes only the payment that it expects", needsStandIn, async () => {
  // The ledger's proof must not come first, as only a pre-confirmation shows its transaction.
  const options = { ledger: { committees: client.committees, waitFate: silent } };
  const wallet = new Wallet(client, sender, await newDirectory(), options);
  const [paid, other] = await Promise.all([wallet.pay("a", "pay 5"), wallet.pay("b", "pay 5")]);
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

test("a transaction and its names are synced before it is sent, whoever saved it", async (t) => {
  const root = fs.realpathSync(fs.mkdtempSync(join(network.scratch, "wallet-")));
  const [outer, own] = [join(root, "wallets"), join(root, "wallets", "ann")];
  await Wallet.create(own);
  const synced = new Set();
  const handle = await fs.promises.open(root);
  await handle.close();
  t.mock.method(fs, "fsyncSync", (file) => synced.add(fs.fstatSync(file).ino));
  t.mock.method(Object.getPrototypeOf(handle), "sync", async function () {
    fs.fsyncSync(this.fd);
  });
  t.mock.method(fs, "accessSync", (path) => assert.ok(path.startsWith(root), "not writable"));
  // The second start cannot know whether the first got as far as syncing the names.
  for (const written of [[join(own, "6b.0.lktx")], []]) {
    synced.clear();
    const submit = () => {
      const expected = [...written, own, outer, root].map((it) => fs.statSync(it).ino);
      assert.deepEqual(synced, new Set(expected));
      return crash();
    };
    await assert.rejects(
      new Wallet(clientWith(submit), sender, own, { ledger }).pay("k", "x"),
      /crash/,
    );
  }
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
  const paid = await new Wallet(client, sender, await newDirectory()).pay("k", "x");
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

test("a wallet forces again after inbox_full", needsStandIn, async () => {
  const [crowded, refusals] = [new Ledger(committee), ["inbox_full", "inbox_full"]];
  crowded.force = async (...call) => {
    if (refusals.length > 0) throw new Refusal(refusals.pop(), "The round has no room.");
    return ledger.force(...call);
  };
  const wallet = new Wallet(client, sender, await newDirectory(), { ledger: crowded });
  assert.equal((await wallet.force("k", "exit", { timeoutMs: 50_000 })).status, "paid");
});

test("a wallet is made only when asked for, and only once", async () => {
  const dir = await newDirectory();
  await assert.rejects(Wallet.create(dir), { code: "exists" });
  const wallet = new Wallet(client, sender, dir);
  fs.renameSync(dir, `${dir}-unmounted`);
  assert.throws(() => new Wallet(client, sender, dir), { code: "missing" });
  fs.mkdirSync(dir);
  await assert.rejects(wallet.pay("k", "x"), { code: "missing" });
});

async function paidId(call) {
  for (;;) {
    const payment = await call();
    if (payment.status !== "unknown") return expect("paid", payment).transaction.id;
  }
}

/**
 * Has a copy choose the time to search, which must outlast any lost attempt. Returns the file that
 * says so, and where that time starts.
 */
async function beginSearch(sender, dir) {
  const beganMs = Date.now();
  const [gap, fromMs, untilMs] = await gapOf(
    new Wallet(client, sender, dir, { ledger, lifetimeMs: 1_000 }),
    dir,
  );
  assert.ok(untilMs >= beganMs + committee.parameters.maxLifetimeMs);
  return [gap, fromMs];
}

async function gapOf(copy, dir) {
  for (;;) {
    expect("unknown", await copy.cancel("unused", { timeoutMs: 500 }));
    const name = fs.readdirSync(dir).find((it) => it.startsWith("copy."));
    if (name)
      return [
        join(dir, name),
        ...fs.readFileSync(join(dir, name), "utf8").split(/\s/, 2).map(Number),
      ];
  }
}

const hashOf = (text) => createHash("sha256").update(text).digest();
const writeLine = (file, line) => fs.writeFileSync(file, line + hashOf(line).toString("hex"));

function copyOf(dir) {
  fs.cpSync(dir, `${dir}-copy`, { recursive: true });
  return `${dir}-copy`;
}

async function certifiedHeight(url, signal) {
  const { certified } = await (await fetch(`${url}/v1/status`, { signal })).json();
  return BigInt(certified?.height ?? 0);
}

test("a copy takes the time and the greatest lifetime from the network", async (t) => {
  // On a changed network, that is more than the first committee file allows.
  const { members, parameters } = (await client.refreshCommittees()).newest;
  const { maxLifetimeMs } = parameters;
  const { preconfirmation } = await client.submit(sender.sign(committee, ""));
  // The copy goes by statuses, which show a batch only some time after it is confirmed.
  for (const { url } of members)
    while ((await certifiedHeight(url, t.signal)) < preconfirmation.certified.header.height)
      await sleep(20);
  const [dir, { now }, fresh] = [copyOf(await newDirectory()), Date, new Client(committee)];
  t.mock.method(Date, "now", () => now() - 600_000);
  const copy = new Wallet(fresh, sender, dir, { ledger: new Ledger(committee) });
  const [, , untilMs] = await gapOf(copy, dir).finally(() => fresh.close());
  assert.ok(untilMs >= Number(preconfirmation.certified.header.logTimeMs) + maxLifetimeMs);
});

test("a payment before the tally is removed does not shorten the search", async () => {
  const [dir, madeMs] = [await newDirectory(), Date.now()];
  await paidId(() => new Wallet(client, sender, dir, { ledger }).pay("k", "1"));
  fs.rmSync(join(dir, "tally"));
  const [, fromMs] = await beginSearch(sender, dir);
  assert.ok(fromMs <= madeMs - client.committee.parameters.maxLifetimeMs);
});

test("a payment by the last release does not shorten the search", async () => {
  const [dir, madeMs] = [copyOf(await newDirectory()), Date.now()];
  // 0.2.0 writes an attempt with a random salt, and does not search first.
  fs.writeFileSync(join(dir, "6b.0.lktx"), sender.sign(committee, "1").bytes);
  await paidId(() => new Wallet(client, sender, dir, { ledger }).pay("k", "1"));
  const [, fromMs] = await beginSearch(sender, dir);
  assert.ok(fromMs <= madeMs - client.committee.parameters.maxLifetimeMs);
});

test("a wallet that was made by a fast clock searches from its last payment", async () => {
  const dir = await newDirectory();
  const [id, , origin] = fs.readFileSync(join(dir, "identity"), "utf8").split(/\s/);
  writeLine(join(dir, "identity"), `${id} ${10 ** 14} ${origin}\n`);
  fs.cpSync(dir, `${dir}-unused`, { recursive: true });
  assert.equal((await beginSearch(sender, `${dir}-unused`))[1], 0);
  await paidId(() => new Wallet(client, sender, dir, { ledger }).pay("k", "1"));
  // As if it had been paid long ago. The salt is that of rule 8.
  const expiryMs = 10n ** 9n;
  const mask = hashOf(`${sender.publicKey} ${expiryMs} ${id}`).readBigUInt64BE();
  const salt = (hashOf(`${id}k`).readBigUInt64BE() & ~0xfffn) ^ mask;
  fs.writeFileSync(join(dir, "6b.0.lktx"), sender.sign(committee, "1", { expiryMs, salt }).bytes);
  const [, fromMs] = await beginSearch(sender, copyOf(dir));
  assert.equal(fromMs, Number(expiryMs) - client.committee.parameters.maxLifetimeMs);
});

test("an attempt that a copy has finished does not shorten its search", async () => {
  const [original, madeMs] = [await newDirectory(), Date.now()];
  const crashing = new Wallet(clientWith(crash), sender, original, { ledger });
  await assert.rejects(crashing.pay("k", "1"), /crash/);
  const dir = copyOf(original);
  await paidId(() => new Wallet(client, sender, dir, { ledger }).pay("k", "1"));
  const [, fromMs] = await beginSearch(sender, dir);
  assert.ok(fromMs <= madeMs - client.committee.parameters.maxLifetimeMs);
});

test("damage to the time of a search is an error", async () => {
  const dir = copyOf(await newDirectory());
  const [gap] = await beginSearch(sender, dir);
  const whole = fs.readFileSync(gap, "utf8");
  for (const damage of [whole.slice(0, 20), whole.replace(" 1", " 0")]) {
    fs.writeFileSync(gap, damage);
    await assert.rejects(new Wallet(client, sender, dir, { ledger }).cancel("k"), {
      code: "damaged",
    });
  }
});

test("a fast clock lengthens a search by a lifetime at most", async (t) => {
  const [dir, { now }] = [copyOf(await newDirectory()), Date];
  t.mock.method(Date, "now", () => now() + 8 * 3_600_000);
  const copy = new Wallet(client, sender, dir, { ledger: new Ledger(committee) });
  const [, , untilMs] = await gapOf(copy, dir);
  const { maxLifetimeMs } = (await client.refreshCommittees()).newest.parameters;
  assert.ok(untilMs < now() + 3 * maxLifetimeMs);
});

test("callers that all miss the tally agree on one origin", async () => {
  const dir = await newDirectory();
  fs.rmSync(join(dir, "tally"));
  const wallet = new Wallet(client, sender, dir, { ledger });
  await Promise.all([..."abcdefgh"].map((key) => wallet.cancel(key, { timeoutMs: 1 })));
  assert.equal(fs.readdirSync(dir).filter((it) => it.startsWith("removed.")).length, 1);
});

test("a damaged or missing identity is an error", async () => {
  for (const damage of ["sed -i '1s/^./00/'", "sed -i '1s/ / 9/'", "rm"]) {
    const dir = await newDirectory();
    execSync(`${damage} identity`, { cwd: dir });
    await assert.rejects(new Wallet(client, sender, dir).cancel("k"), { code: "damaged" });
  }
});

test("a large copy stops reading its attempts at the deadline", async (t) => {
  const [dir, slow] = [copyOf(await newDirectory()), new Ledger(committee)];
  for (let number = 0; number < 500; number++) {
    const stem = Buffer.from(`${number}`).toString("hex");
    for (const suffix of ["lktx", "proof"]) fs.writeFileSync(join(dir, `${stem}.0.${suffix}`), "");
  }
  slow.presentMs = async (_, signal) => (signal.aborted || (await once(signal, "abort")), 0);
  const { mock } = t.mock.method(fs.promises, "readFile");
  expect(
    "unknown",
    await new Wallet(client, sender, dir, { ledger: slow }).cancel("k", { timeoutMs: 1 }),
  );
  assert.ok(mock.callCount() < 200);
});

test("damage to what a search has found is an error", async () => {
  const original = await newDirectory();
  const dir = copyOf(original);
  await paidId(() => new Wallet(client, sender, original, { ledger }).pay("k", "1"));
  const [gap, fromMs] = await beginSearch(sender, dir);
  writeLine(gap, `${fromMs} ${Date.now() + 1_000}\n`);
  const copy = new Wallet(client, sender, dir, { ledger });
  await paidId(() => copy.pay("other", "1"));
  const files = fs.readdirSync(dir).filter((it) => it.startsWith("found."));
  const found = files.map((it) => [join(dir, it), fs.readFileSync(join(dir, it), "utf8")]);
  for (const damage of [
    () => "",
    (it) => "\0".repeat(it.length),
    (it) => it.replaceAll(" ", "!"),
  ]) {
    for (const [file, whole] of found) fs.writeFileSync(file, damage(whole));
    await assert.rejects(copy.cancel("k"), { code: "damaged" });
  }
});

for (const isSnapshot of [false, true]) {
  const kind = isSnapshot ? "snapshot" : "backup";
  test(`one sender's payments hide nothing from another, in a ${kind}`, async () => {
    const [original, other, paid] = [await newDirectory(), new Sender(), {}];
    await paidId(() => new Wallet(client, other, original, { ledger }).pay("1", "1"));
    const [old, wallet] = [copyOf(original), new Wallet(client, sender, original, { ledger })];
    for (const key of "kcd") paid[key] = await paidId(() => wallet.pay(key, "1"));
    if (isSnapshot) execSync(`cat ${old}/tally > tally && rm 6?.*`, { cwd: original });
    const dir = isSnapshot ? original : old;
    const [gap, fromMs] = await beginSearch(other, dir);
    writeLine(gap, `${fromMs} ${Date.now() + 1_000}\n`);
    const [others, own] = [other, sender].map((it) => new Wallet(client, it, dir, { ledger }));
    assert.equal(await paidId(() => others.cancel("c")), paid.c);
    await assert.rejects(others.pay("k", "1"), { code: "key_reused" });
    for (const key of ["new 1", "new 2", "new 3"]) await paidId(() => others.pay(key, "1"));
    for (const key of "kd") assert.equal(await paidId(() => own.pay(key, "1")), paid[key]);
  });
}

test("tills from one image keep their own payments", async () => {
  const [original, other, paid] = [await newDirectory(), new Sender(), {}];
  const [dir, first] = [copyOf(original), new Wallet(client, sender, original, { ledger })];
  for (const key of "kcd") paid[key] = await paidId(() => first.pay(key, "1"));
  const [gap, fromMs] = await beginSearch(other, dir);
  writeLine(gap, `${fromMs} ${Date.now() + 1_000}\n`);
  const [second, own] = [other, sender].map((it) => new Wallet(client, it, dir, { ledger }));
  assert.notEqual(await paidId(() => second.pay("k", "1")), paid.k);
  assert.equal((await second.cancel("c")).status, "cancelled");
  assert.equal(await paidId(() => own.pay("d", "1")), paid.d);
});

describe("an old copy finds in the log what it lacks", { concurrency: 3 }, () => {
  const backup = "rm -r w && cp -a old w";
  for (const [name, wasUsed, restore] of [
    ["a backup", true, backup],
    ["a backup from before the first payment", false, backup],
    ["the same without its times", false, "touch -d 2020-01-01 old/* && rm -r w && mv old w"],
    ["a snapshot, with the very same files", true, "cat old/tally > w/tally; rm w/6b.* w/63.*"],
    ["a backup of hard links", true, "ln -f w/tally old/tally && rm -r w && mv old w"],
  ]) {
    test(name, async () => {
      const cwd = fs.mkdtempSync(join(network.scratch, "copies-"));
      execSync("mkdir w && touch w/larkspur-wallet", { cwd });
      const wallet = new Wallet(client, sender, join(cwd, "w"), { ledger });
      if (wasUsed) await paidId(() => wallet.pay("first", "1"));
      execSync("cp -a w old", { cwd });
      const paid = await paidId(() => wallet.pay("k", "2"));
      const other = await paidId(() => wallet.pay("c", "2"));
      await Promise.all(
        Array.from({ length: 20 }, () => client.submit(sender.sign(committee, ""))),
      );
      execSync(restore, { cwd });
      const [gap, fromMs] = await beginSearch(sender, join(cwd, "w"));
      // Nothing is in flight here, so the test need not wait for five minutes.
      writeLine(gap, `${fromMs} ${Date.now() + 1_000}\n`);
      const copy = new Wallet(client, sender, join(cwd, "w"), { ledger, lifetimeMs: 1_000 });
      assert.equal(await paidId(() => copy.pay("k", "2")), paid);
      assert.equal(await paidId(() => copy.cancel("c")), other);
      assert.notEqual(await paidId(() => wallet.pay("new", "2")), paid);
      const finds = fs.readdirSync(join(cwd, "w")).filter((it) => it.startsWith("found."));
      assert.ok(finds.length <= 16, "each find costs two syncs");
    });
  }
});

test("a copy elsewhere signs nothing until it has searched, or is vouched for", async () => {
  const dir = await newDirectory();
  fs.cpSync(dir, `${dir}-copy`, { recursive: true });
  const copy = new Wallet(clientWith(crash), sender, `${dir}-copy`, { ledger });
  expect("unknown", await copy.pay("k", "x", { timeoutMs: 100 }));
  const { refusal } = expect("unknown", await copy.cancel("k", { timeoutMs: 100 }));
  fs.writeFileSync(join(`${dir}-copy`, refusal.message.split("`").at(-2)), "");
  expect("cancelled", await copy.cancel("k"));
});

test("a new process signs with any lifetime that the network allows, and no other", async () => {
  // On a changed network, that is more than the first committee file allows.
  const { maxLifetimeMs } = (await client.refreshCommittees()).newest.parameters;
  const dir = await newDirectory();
  const open = (lifetimeMs) => new Wallet(new Client(committee), sender, dir, { lifetimeMs });
  await assert.rejects(open(maxLifetimeMs + 1).pay("k", "x"), RangeError);
  await paidId(() => open(maxLifetimeMs * 0.75).pay("k", "x"));
});
