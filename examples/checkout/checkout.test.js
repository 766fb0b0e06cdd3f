import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { Client, Committee, Sender } from "@larkspur/sdk";

import { startLocalNetwork } from "./local-network.js";
import { Payments } from "./payments.js";
import { Till } from "./till.js";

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

  assert.equal(
    (await till.accept(reference, (await submit(customer, payload)).bytes)).accepted,
    true,
  );
  assert.equal(await till.outcome(reference), "insufficient_funds");
  await submit(bank, `deposit 450 ${customer.publicKey}`);
  const { bytes, transaction } = await submit(customer, payload);

  network.freezeCommittee();
  const bare = Uint8Array.of(...bytes.subarray(0, -transaction.bytes.length - 1), 0);
  assert.equal(
    (await till.accept(reference, bare)).reason,
    "the proof does not show what was paid",
  );
  assert.equal((await till.accept("another", bytes)).reason, "there is no such order");
  assert.equal((await till.accept(reference, bytes)).accepted, true);
  network.resumeCommittee();
  assert.equal(await till.outcome(reference), "succeeded");
});

test("the till takes a payment, once, after the committee has changed", async (t) => {
  const [shop, customer] = [new Sender(), new Sender()];
  const network = await startLocalNetwork(shop.publicKey);
  const committee = Committee.parse(network.committeeFile);
  const client = new Client(committee);
  const till = new Till(committee, shop.publicKey, new Payments(network.paymentsUrl));
  const script = join(import.meta.dirname, "../../sdk/replace-members.sh");
  const stdio = ["pipe", "pipe", "inherit"];
  const operators = spawn(script, [join(network.dir, "larkspur-dev")], { stdio });
  const exited = once(operators, "exit");
  t.after(() => (client.close(), operators.stdin.end(), exited.then(network.stop)));
  assert.equal(String(await Promise.race([once(operators.stdout, "data"), exited])), "replaced\n");

  const { reference, payload } = till.ringUp(450);
  const { preconfirmation } = await client.submit(customer.sign(committee, payload));
  assert.equal(preconfirmation.certified.header.epoch, 2n);
  const both = await Promise.all([1, 2].map(() => till.accept(reference, preconfirmation.bytes)));
  assert.deepEqual(both.map(({ accepted }) => accepted).sort(), [false, true]);
});
