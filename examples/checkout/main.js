// One honest customer and one cheat visit a shop, and then the committee falls silent.

import { Client, Committee, Order, Sender, Wallet } from "@larkspur/sdk";

import { startLocalNetwork } from "./local-network.js";
import { Payments } from "./payments.js";
import { Till } from "./till.js";

const [issuer, shop] = [new Sender(), new Sender()];
const network = await startLocalNetwork(issuer.publicKey);
const committee = Committee.parse(network.committeeFile);
const client = new Client(committee);
const [adasKey, evesKey] = [new Sender(), new Sender()];
const [bank, ada, eve] = [issuer, adasKey, evesKey].map((key) => new Wallet(client, key));
const payments = new Payments(network.paymentsUrl);
const till = new Till(committee, shop.publicKey, payments);
/** For the payments that have no invoice. */
const deadlineMs = Date.now() + 240_000;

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

/** A real payer saves the order, and pays the saved one after a crash. */
function orderOf({ publicKey }, fields) {
  return new Order({ network: committee.network, sender: publicKey, ...fields });
}

async function deposit() {
  console.log("The bank deposits 10.00 for Ada, and 6.00 for Eve.");
  const deposit = (name, payload) => bank.pay(orderOf(issuer, { name, payload, deadlineMs }));
  await deposit("for Ada", `deposit 1000 ${adasKey.publicKey}`);
  const { transaction } = await deposit("for Eve", `deposit 600 ${evesKey.publicKey}`);
  await payments.result(transaction.id);
}

/** Pays an invoice, and returns the pre-confirmation. A wallet has none if the ledger's proof came first. */
async function pay(wallet, key, { reference: name, deadlineMs, payload }) {
  const paid = await wallet.pay(orderOf(key, { name, deadlineMs, payload }));
  const { preconfirmation } = paid.preconfirmation ? paid : await client.submit(paid.transaction);
  return preconfirmation.bytes;
}

async function payAndCheat() {
  const [adasOrder, evesOrder, submitted] = [till.ringUp(450), till.ringUp(450), performance.now()];
  const adasFile = await pay(ada, adasKey, adasOrder);
  await handOver("Ada pays 4.50 for a coffee.", adasOrder, adasFile);
  console.log(`  ${Math.round(performance.now() - submitted)} ms from submission to the result`);

  await handOver("Eve copies Ada's file, and asks for that coffee again.", adasOrder, adasFile);
  await handOver("Eve orders her own, and shows Ada's file.", evesOrder, adasFile);
  const payload = evesOrder.payload.replace("pay 450", "pay 100");
  const short = Buffer.from(await pay(eve, evesKey, { ...evesOrder, payload }));
  await handOver("Eve pays only 1.00.", evesOrder, short);
  short.write("pay 450", short.lastIndexOf("pay 100"));
  await handOver("Eve changes the amount in her file.", evesOrder, short);
}

async function spendTwice() {
  const order = till.ringUp(450);
  const payload = `pay 500 ${new Sender().publicKey}`;
  await eve.pay(orderOf(evesKey, { name: "for a friend", payload, deadlineMs }));
  const file = await pay(eve, evesKey, order);
  await handOver("Eve sends her last 5.00 to a friend, and spends it here too.", order, file);
}

async function depositTooLate() {
  console.log("The bank was offline, and its deposit of 1.00 for Eve has expired.");
  const fields = { name: "more for Eve", payload: `deposit 100 ${evesKey.publicKey}` };
  const order = orderOf(issuer, { ...fields, deadlineMs: Date.now() - 10_000, stepMs: 240_000 });
  console.log(`  ${(await bank.pay(order)).status}: it gives the same order a second try`);
  const { transaction } = await bank.pay(new Order({ ...order, tries: 2 }));
  console.log(`  ${(await payments.result(transaction.id)).outcome}`);
}

async function withdrawPastTheCommittee() {
  network.freezeCommittee();
  console.log("The whole committee falls silent. Ada forces a withdrawal of 5.50.");
  const withdrawal = await ada.pay(
    orderOf(adasKey, { name: "withdrawal", payload: "withdraw 550", deadlineMs, ledgerOnly: true }),
  );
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
