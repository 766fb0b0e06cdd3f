import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import fs, { readFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import { Client, Committee, Ledger, Refusal, Sender } from "@larkspur/sdk";

import { startLocalNetwork } from "./local-network.js";
import { Payments } from "./payments.js";
import { Till } from "./till.js";
import { Wallet } from "./wallet.js";

function within(promise) {
  const late = setTimeout(30_000, undefined, { ref: false });
  return Promise.race([promise, late.then(() => assert.fail("it is stuck"))]);
}

test("the story ends as its README says", async () => {
  const options = { cwd: import.meta.dirname };
  const { stdout } = await promisify(execFile)(process.execPath, ["main.js"], options);
  const [, story] = readFileSync(new URL("README.md", import.meta.url), "utf8").split(/```.*\n/);
  const withoutFigures = (text) => text.replace(/\d+:\d+|\d+ ms/g, "N");
  assert.equal(withoutFigures(stdout), withoutFigures(story));
  const [, forced, executed] = stdout.match(/on the ledger at (\S+) [^]*executed at (\S+):/);
  assert.equal(executed, forced);
});

test("the till judges a file with no committee, and reopens an order that failed", async (t) => {
  const [bank, customer] = [new Sender(), new Sender()];
  const network = await startLocalNetwork(bank.publicKey);
  const client = new Client(Committee.parse(network.committeeFile));
  t.after(() => (client.close(), network.stop()));
  const submit = async (sender, payload) =>
    (await client.submit(sender.sign(client.committee, payload))).preconfirmation;
  const till = new Till(client.committee, bank.publicKey, new Payments(network.paymentsUrl));
  const { reference, payload } = till.ringUp(450);

  assert.equal(till.accept(reference, (await submit(customer, payload)).bytes).accepted, true);
  assert.equal(await till.outcome(reference), "insufficient_funds");
  await submit(bank, `deposit 450 ${customer.publicKey}`);
  const { bytes, transaction } = await submit(customer, payload);

  network.freezeCommittee();
  const bare = Uint8Array.of(...bytes.subarray(0, -transaction.bytes.length - 1), 0);
  assert.equal(till.accept(reference, bare).reason, "the file does not show what was paid");
  assert.equal(till.accept("another", bytes).reason, "there is no such order");
  assert.equal(till.accept(reference, bytes).accepted, true);
  network.resumeCommittee();
  assert.equal(await till.outcome(reference), "succeeded");
});

test("a wallet syncs the names of its directories, and what a crash left in them", (t) => {
  const root = fs.mkdtempSync(join(tmpdir(), "wallet-"));
  const [outer, own] = [join(root, "wallets"), join(root, "wallets", "ann")];
  const synced = new Set();
  t.mock.method(fs, "fsyncSync", (file) => synced.add(fs.fstatSync(file).ino));
  t.mock.method(fs, "accessSync", (path) => assert.ok(path.startsWith(root), "not writable"));
  syncBuiltinESMExports();
  t.after(
    () => (t.mock.restoreAll(), syncBuiltinESMExports(), fs.rmSync(root, { recursive: true })),
  );
  // The second start cannot know whether the first got as far as its syncs.
  for (const start of ["first", "second"]) {
    synced.clear();
    new Wallet(new Sender(), own);
    assert.deepEqual(synced, new Set([own, outer, root].map((it) => fs.statSync(it).ino)), start);
  }
});

test("a wallet keeps a proof that a later one contradicts", async (t) => {
  const dir = fs.mkdtempSync(join(tmpdir(), "wallet-"));
  t.after(() => fs.rmSync(dir, { recursive: true }));
  const network = await startLocalNetwork(new Sender().publicKey);
  t.after(() => network.stop());
  const [customer, committee] = [new Sender(), Committee.parse(network.committeeFile)];
  for (const text of ["first", "second"]) {
    const submit = async () => ({ status: "confirmed", preconfirmation: { bytes: text } });
    await new Wallet(customer, dir, { committee, submit }).pay("pay 5 to Bo");
  }
  const proofs = fs.readdirSync(dir).filter((name) => name.endsWith(".proof"));
  const kept = proofs.map((name) => readFileSync(join(dir, name), "utf8"));
  assert.deepEqual(kept.sort(), ["first", "second"]);
});

test("a wallet that crashes before the answer comes resumes the same payment", async (t) => {
  const bank = new Sender();
  const network = await startLocalNetwork(bank.publicKey);
  const committee = Committee.parse(network.committeeFile);
  const client = new Client(committee);
  t.after(() => (client.close(), network.stop()));
  const walletOf = (client) =>
    new Wallet(bank, join(network.dir, "wallet"), client, new Ledger(committee));
  let sent;
  const submit = async (transaction) => {
    await client.submit((sent = transaction));
    throw new Error("crash");
  };
  await assert.rejects(walletOf({ committee, submit }).pay(`deposit 5 ${bank.publicKey}`), /crash/);

  const proofs = await walletOf(client).resume();
  assert.deepEqual(
    proofs.map(({ id }) => id),
    [sent.id],
  );
  walletOf(client).close(proofs[0]);
  assert.deepEqual(await walletOf(client).resume(), []);
});

test("a wallet pays once, whatever goes wrong before it is tried again", async (t) => {
  const bank = new Sender();
  const network = await startLocalNetwork(bank.publicKey);
  const committee = Committee.parse(network.committeeFile);
  const [client, ledger] = [new Client(committee), new Ledger(committee)];
  t.after(() => (client.close(), network.stop()));
  const payments = new Payments(network.paymentsUrl);
  const refusal = (code) => ({ status: "refused", refusal: new Refusal(code, code) });
  const crash = () => Promise.reject(new Error("crash"));
  /** Each story deposits 5 in an account of its own, through wallets that share one directory. */
  const story = (name, tell) =>
    t.test(name, async () => {
      const account = new Sender().publicKey;
      const walletOf = (client) => new Wallet(bank, join(network.dir, account), client, ledger);
      const faulty = (calls) => walletOf({ committee, ...calls });
      await tell({ wallet: walletOf(client), faulty, payload: `deposit 5 ${account}` });
      await walletOf(client).resume();
      await payments.result((await walletOf(client).pay("the last in the log")).id);
      assert.equal(await payments.balance(account), 5n);
    });

  await story("a refusal, and then a new order", async ({ wallet, faulty, payload }) => {
    const refused = faulty({ submit: async () => refusal("token_expired") });
    const soon = { expiryMs: BigInt(Date.now() + 1_000) };
    await assert.rejects(refused.pay(`${payload} first`, soon), { code: "token_expired" });
    await wallet.pay(`${payload} second`);
  });

  await story("a refusal of what a member sends on", async ({ wallet, faulty, payload }) => {
    const submit = async (it) => (await client.submit(it), refusal("token_expired"));
    const lookup = (key) => client.lookup(key);
    await faulty({ submit, lookup })
      .pay(`${payload} first`)
      .catch(() => wallet.pay(`${payload} second`));
  });

  await story("an error, and then two more tries at once", async ({ wallet, faulty, payload }) => {
    await assert.rejects(faulty({ submit: crash }).pay(payload), /crash/);
    await Promise.all([wallet.pay(payload), wallet.pay(payload)]);
  });

  await story("a crash, and members that have pruned it", async ({ faulty, payload }) => {
    await assert.rejects(faulty({ submit: (it) => client.submit(it).then(crash) }).pay(payload));
    const lookup = () => Promise.reject(refusal("pruned").refusal);
    const [proof] = await faulty({ submit: async () => refusal("expired"), lookup }).resume();
    assert.equal(proof.stage, "settled");
  });

  await story("a crash before the proof is handed over", async ({ wallet, payload }) => {
    const { id } = await wallet.pay(payload);
    assert.equal((await wallet.pay(payload)).id, id);
  });

  await story("a silent committee, and a customer who forces", async ({ faulty, payload }) => {
    const silent = faulty({ submit: () => new Promise(() => {}) });
    silent.pay(payload);
    assert.equal((await within(silent.force(payload))).stage, "accepted");
  });

  await t.test("a payment after one that was forced and closed is a new one", async () => {
    const sent = [];
    const silent = { committee, submit: (it) => new Promise(() => sent.push(it.id)) };
    const wallet = new Wallet(bank, join(network.dir, "twice"), silent, ledger);
    wallet.pay("again");
    wallet.close(await wallet.force("again"));
    wallet.pay("again");
    assert.equal(new Set(sent).size, 2);
  });

  await t.test("closing a payment twice does not let go of the next one", async () => {
    const sent = [];
    const silent = { committee, submit: (it) => new Promise(() => sent.push(it.id)) };
    const wallet = new Wallet(bank, join(network.dir, "closed twice"), silent, ledger);
    const proof = await wallet.force("once more");
    for (const _ of ["force", "the pay that it overtook"]) {
      wallet.close(proof);
      wallet.pay("once more");
    }
    assert.equal(sent.length, 1);
  });

  await t.test("a withdrawal does not wait for an earlier payment", async () => {
    const walletOf = (client, ledger) =>
      new Wallet(bank, join(network.dir, "both"), client, ledger);
    const crashing = walletOf({ committee, submit: crash }, { force: crash });
    await assert.rejects(crashing.pay("first", { expiryMs: BigInt(Date.now() + 30_000) }));
    await assert.rejects(crashing.force("second"));
    const silent = { committee, submit: () => new Promise(() => {}) };
    const forced = new Promise((force) =>
      walletOf(silent, { force: (it) => (force(it), new Promise(() => {})) }).resume(),
    );
    assert.equal((await within(forced)).ledgerOnly, true);
  });

  await t.test("an order that is forced past a silent committee reaches the till", async () => {
    network.freezeCommittee();
    const till = new Till(committee, bank.publicKey, payments);
    const { reference, payload } = till.ringUp(450);
    const wallet = new Wallet(bank, join(network.dir, "forced"), client, ledger);
    try {
      const receipt = await wallet.force(payload);
      const proof = await within(wallet.pay(payload));
      for (const other of [...(await wallet.resume()), await wallet.finalProof(receipt)]) {
        assert.deepEqual([other.id, other.stage], [proof.id, proof.stage]);
      }
      assert.equal(till.accept(reference, proof.bytes, proof.transaction.bytes).accepted, true);
    } finally {
      network.resumeCommittee();
    }
  });

  await t.test("the till takes the ledger's proof with its transaction", async () => {
    const till = new Till(committee, bank.publicKey, payments);
    const { reference, payload } = till.ringUp(450);
    const submit = async (it) => (await client.submit(it), refusal("expired"));
    const lookup = () => Promise.reject(refusal("pruned").refusal);
    const wallet = new Wallet(
      bank,
      join(network.dir, "till"),
      { committee, submit, lookup },
      ledger,
    );
    const [proof, other] = await Promise.all([wallet.pay(payload), wallet.pay("another")]);
    for (const shown of [undefined, proof.transaction.bytes]) {
      assert.equal(till.accept(reference, other.bytes, shown).accepted, false);
    }
    assert.equal(till.accept(reference, proof.bytes, proof.transaction.bytes).accepted, true);
  });
});
