// One honest customer and one cheat visit a shop, and then the committee falls silent.

import { join } from "node:path";

import { Client, Committee, Ledger, Sender } from "@larkspur/sdk";

import { startLocalNetwork } from "./local-network.js";
import { Payments } from "./payments.js";
import { Till } from "./till.js";
import { Wallet } from "./wallet.js";

const [issuer, shop] = [new Sender(), new Sender()];
const network = await startLocalNetwork(issuer.publicKey);
const committee = Committee.parse(network.committeeFile);
const [client, ledger] = [new Client(committee), new Ledger(committee)];
const [bank, ada, eve] = [issuer, new Sender(), new Sender()].map(
  (sender) => new Wallet(sender, join(network.dir, sender.publicKey), client, ledger),
);
const payments = new Payments(network.paymentsUrl);
const till = new Till(committee, shop.publicKey, payments);

try {
  await deposit();
  await payAndCheat();
  await spendTwice();
  await depositTooLate();
  await withdrawPastTheCommittee();
} finally {
  client.close();
  await network.stop();
}

async function deposit() {
  console.log("The bank deposits 10.00 for Ada, and 6.00 for Eve.");
  await bank.pay(`deposit 1000 ${ada.account}`);
  await payments.result((await bank.pay(`deposit 600 ${eve.account}`)).id);
}

async function payAndCheat() {
  const [adasOrder, evesOrder, submitted] = [till.ringUp(450), till.ringUp(450), performance.now()];
  const paid = await ada.pay(adasOrder.payload);
  const adasFile = paid.bytes;
  await handOver("Ada pays 4.50 for a coffee.", adasOrder, adasFile, paid.transaction.bytes);
  ada.close(paid);
  console.log(`  ${Math.round(performance.now() - submitted)} ms from submission to the result`);

  await handOver("Eve copies Ada's file, and asks for that coffee again.", adasOrder, adasFile);
  await handOver("Eve orders her own, and shows Ada's file.", evesOrder, adasFile);
  const short = Buffer.from((await eve.pay(evesOrder.payload.replace("450", "100"))).bytes);
  await handOver("Eve pays only 1.00.", evesOrder, short);
  short.write("pay 450", short.lastIndexOf("pay 100"));
  await handOver("Eve changes the amount in her file.", evesOrder, short);
}

async function spendTwice() {
  const order = till.ringUp(450);
  await eve.pay(`pay 500 ${new Sender().publicKey}`);
  const file = (await eve.pay(order.payload)).bytes;
  await handOver("Eve sends her last 5.00 to a friend, and spends it here too.", order, file);
}

async function depositTooLate() {
  console.log("The bank was offline, and its deposit of 1.00 for Eve has expired.");
  const expired = { expiryMs: BigInt(Date.now() - 10_000) };
  const { id } = await bank.pay(`deposit 100 ${eve.account}`, expired);
  console.log(`  ${(await payments.result(id)).outcome}`);
}

async function withdrawPastTheCommittee() {
  network.freezeCommittee();
  console.log("The whole committee falls silent. Ada forces a withdrawal of 5.50.");
  const withdrawal = await ada.finalProof(await ada.force("withdraw 550"));
  const { stage, position } = withdrawal;
  console.log(`  final on the ledger at ${position} (${stage})`);
  // The committee may have certified a payment of hers that the ledger has not seen yet.
  await showResult(withdrawal, 1_000);

  network.resumeCommittee();
  console.log("The committee returns.");
  await showResult(withdrawal);
}

async function showResult({ id }, waitMs) {
  const result = await payments.result(id, waitMs);
  const cents = await payments.balance(ada.account);
  const balance = `${cents / 100n}.${String(cents % 100n).padStart(2, "0")}`;
  const text = result ? `executed at ${result.position}: ${result.outcome}` : "not executed yet";
  console.log(`  ${text}; Ada has ${balance}`);
}

/** What the shop does with the file that a customer shows. */
async function handOver(story, order, file, transactionFile) {
  console.log(story);
  const { accepted, position, reason } = till.accept(order.reference, file, transactionFile);
  if (!accepted) return console.log(`  refused: ${reason}`);
  console.log(`  in the order at ${position}`);
  const outcome = await till.outcome(order.reference);
  console.log(`  ${outcome}: ${outcome === "succeeded" ? "serve the coffee" : "no coffee"}`);
}
