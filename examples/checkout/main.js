// One honest customer and one cheat visit a shop. Only the customers talk to the committee.

import { readFileSync } from "node:fs";

import { Client, Committee, Sender } from "@larkspur/sdk";

import { Till } from "./till.js";

const path = process.env.LARKSPUR_COMMITTEE;
if (!path) {
  console.error("Run `larkspur dev`, and set LARKSPUR_COMMITTEE as it says.");
  process.exit(2);
}
const committeeFile = readFileSync(path, "utf8");
const till = new Till(Committee.parse(committeeFile), "Bo's Coffee");
const client = new Client(Committee.parse(committeeFile));

/** What a customer's wallet does. */
async function pay(customer, payload) {
  const outcome = await client.submit(customer.sign(client.committee, payload));
  if (outcome.status !== "confirmed") throw outcome.refusal;
  return outcome.preconfirmation.bytes;
}

function handOver(story, order, file) {
  const { accepted, position, reason } = till.accept(order.reference, file);
  console.log(`${story}\n  ${accepted ? `accepted at ${position}` : `refused: ${reason}`}`);
}

const [ada, eve] = [new Sender(), new Sender()];

const adasOrder = till.ringUp(450);
const adasFile = await pay(ada, adasOrder.payload);
handOver("Ada pays 4.50 for a coffee.", adasOrder, adasFile);
handOver("Eve copies Ada's file, and asks for that coffee again.", adasOrder, adasFile);

const evesOrder = till.ringUp(450);
handOver("Eve orders her own, and shows Ada's file.", evesOrder, adasFile);

const short = Buffer.from(await pay(eve, evesOrder.payload.replace(":450", ":100")));
handOver("Eve pays only 1.00.", evesOrder, short);

short.write(":450", short.lastIndexOf(":100,"));
handOver("Eve changes the amount in her file.", evesOrder, short);

handOver("Eve pays in full.", evesOrder, await pay(eve, evesOrder.payload));
