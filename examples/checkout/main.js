// One honest customer and one cheat visit a shop, and then the committee falls silent.

import { join } from "node:path";

import { Client, Committee, Sender, Wallet } from "@larkspur/sdk";

import { startLocalNetwork } from "./local-network.js";
import { Payments } from "./payments.js";
import { Till } from "./till.js";

const [issuer, shop] = [new Sender(), new Sender()];
const network = await startLocalNetwork(issuer.publicKey);
const committee = Committee.parse(network.committeeFile);
const client = new Client(committee);
const [adasKey, evesKey] = [new Sender(), new Sender()];
const walletOf = (key, through = client, options) =>
  new Wallet(through, key, join(network.dir, key.publicKey), options);
const keys = [issuer, adasKey, evesKey];
for (const key of keys) await Wallet.create(join(network.dir, key.publicKey));
const [bank, ada, eve] = keys.map((key) => walletOf(key));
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
  await bank.pay("for Ada", `deposit 1000 ${adasKey.publicKey}`);
  const { transaction } = await bank.pay("for Eve", `deposit 600 ${evesKey.publicKey}`);
  await payments.result(transaction.id);
}

/** Returns the pre-confirmation's file. A wallet has none if the ledger's proof came first. */
async function pay(wallet, key, payload) {
  const paid = await wallet.pay(key, payload);
  const { preconfirmation } = paid.preconfirmation ? paid : await client.submit(paid.transaction);
  return preconfirmation.bytes;
}

async function payAndCheat() {
  const [adasOrder, evesOrder, submitted] = [till.ringUp(450), till.ringUp(450), performance.now()];
  const adasFile = await pay(ada, adasOrder.reference, adasOrder.payload);
  await handOver("Ada pays 4.50 for a coffee.", adasOrder, adasFile);
  console.log(`  ${Math.round(performance.now() - submitted)} ms from submission to the result`);

  await handOver("Eve copies Ada's file, and asks for that coffee again.", adasOrder, adasFile);
  await handOver("Eve orders her own, and shows Ada's file.", evesOrder, adasFile);
  const short = Buffer.from(await pay(eve, "too little", evesOrder.payload.replace("450", "100")));
  await handOver("Eve pays only 1.00.", evesOrder, short);
  short.write("pay 450", short.lastIndexOf("pay 100"));
  await handOver("Eve changes the amount in her file.", evesOrder, short);
}

async function spendTwice() {
  const order = till.ringUp(450);
  await eve.pay("for a friend", `pay 500 ${new Sender().publicKey}`);
  const file = await pay(eve, order.reference, order.payload);
  await handOver("Eve sends her last 5.00 to a friend, and spends it here too.", order, file);
}

async function depositTooLate() {
  console.log("The bank was offline, and its deposit of 1.00 for Eve has expired.");
  const [key, payload] = ["more for Eve", `deposit 100 ${evesKey.publicKey}`];
  const offline = new Client(committee, { memberUrls: ["http://127.0.0.1:0"] });
  const first = await walletOf(issuer, offline, { lifetimeMs: 1 }).pay(key, payload, {
    timeoutMs: 500,
  });
  console.log(`  ${first.status}: it pays again with the same key`);
  const { transaction } = await bank.pay(key, payload);
  console.log(`  ${(await payments.result(transaction.id)).outcome}`);
}

async function withdrawPastTheCommittee() {
  network.freezeCommittee();
  console.log("The whole committee falls silent. Ada forces a withdrawal of 5.50.");
  const withdrawal = await ada.force("withdrawal", "withdraw 550");
  const kind = Buffer.from(withdrawal.proof).toString("latin1", 0, 4).toLowerCase();
  console.log(`  final on the ledger at ${withdrawal.position} (an .${kind} file)`);
  // The committee may have certified a payment of hers that the ledger has not seen yet.
  await showResult(withdrawal, 1_000);

  network.resumeCommittee();
  console.log("The committee returns.");
  await showResult(withdrawal);
}

async function showResult({ transaction }, waitMs) {
  const result = await payments.result(transaction.id, waitMs);
  const cents = await payments.balance(adasKey.publicKey);
  const balance = `${cents / 100n}.${String(cents % 100n).padStart(2, "0")}`;
  const text = result ? `executed at ${result.position}: ${result.outcome}` : "not executed yet";
  console.log(`  ${text}; Ada has ${balance}`);
}

/** What the shop does with the file that a customer shows. */
async function handOver(story, order, file, transactionFile) {
  console.log(story);
  const { accepted, position, reason } = await till.accept(order.reference, file, transactionFile);
  if (!accepted) return console.log(`  refused: ${reason}`);
  console.log(`  in the order at ${position}`);
  const outcome = await till.outcome(order.reference);
  console.log(`  ${outcome}: ${outcome === "succeeded" ? "serve the coffee" : "no coffee"}`);
}
