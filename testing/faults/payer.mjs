// The payer of customer.py in TypeScript. It makes the same orders, and runs until it is killed.
//
// usage: payer.mjs COMMITTEE PAID FOLLOWER_URL [ETHEREUM_URL SETTLEMENT_URL]

import { readFileSync, writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import {
  Client,
  Committee,
  Ledger,
  Order,
  Sender,
  UpperBound,
  Wallet,
} from "../../sdk/typescript/dist/index.js";

const [LIFETIME_MS, ORDERS_A_SECOND, CALLS_A_SECOND] = [5000, 5, 5];

const committee = Committee.parse(readFileSync(process.argv[2]));
const sender = new Sender(new Uint8Array(32).fill(7));
const [ethereumUrl, ledgerUrl] = process.argv.slice(5);
const client = new Client(committee, { ethereumUrl, ledgerUrl });
const ownFollower = { ethereumUrl, isOwnFollower: true };
const options = ethereumUrl && { ledger: new Ledger(client.committees, ledgerUrl, ownFollower) };
const wallet = new Wallet(client, sender, options);

function report(what, payload, position = "") {
  writeSync(1, `${JSON.stringify({ what, payload, position: String(position) })}\n`);
}

async function call(number) {
  const name = `order ${number}`;
  const deadlineMs = (number * 1000) / ORDERS_A_SECOND + LIFETIME_MS;
  const order = new Order({
    network: committee.network,
    sender: sender.publicKey,
    name,
    deadlineMs,
    payload: name,
    tries: number % 10 === 0 ? 1 : 4,
    stepMs: LIFETIME_MS,
    ledgerOnly: number % 10 === 1,
  });
  const isNeglected = number % 5 === 0 && Date.now() < deadlineMs - 100;
  const choice = isNeglected ? 0 : Math.random();
  const onlyAsks = choice < 0.2 || (ethereumUrl && (choice < 0.3 || order.ledgerOnly));
  const payment = await wallet[onlyAsks ? "outcome" : choice < 0.3 ? "force" : "pay"](order);
  if (payment.status === "paid") {
    report(payment.position instanceof UpperBound ? "bound" : "paid", name, payment.position);
  } else if (payment.status === "lapsed") {
    report("lapsed", name);
  }
}

for (;;) {
  const placedMs = Date.now() - Math.random() * (Math.random() < 0.5 ? 300 : 30_000);
  void call(Math.floor((placedMs * ORDERS_A_SECOND) / 1000));
  await sleep(1000 / CALLS_A_SECOND);
}
