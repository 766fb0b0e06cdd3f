// The fate of a transaction whose id the server has forgotten, or denies.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, Committee, Refusal, Sender } from "@larkspur/sdk";

import { Ledger, startNetwork } from "./network.js";

class Unhelped extends Ledger {
  async inclusion(key, options) {
    if (typeof key !== "string") return super.inclusion(key, options);
    if (!this.committee.ledger.contract) throw new Refusal("pruned", "There is no such id.");
    return undefined;
  }
}

test("the settled log shows what was paid and what is dead", async (t) => {
  const network = await startNetwork();
  t.after(network.stop);
  const [committee, sender] = [Committee.parse(network.committeeText), new Sender()];
  const [client, ledger] = [new Client(committee), new Unhelped(committee)];
  await client.submit(sender.sign(committee, "connect"));
  const expiryMs = BigInt(Date.now() + 10_000);
  const [paid, unsent] = [1, 2].map(() => sender.sign(committee, "5", { expiryMs }));
  const { position } = (await client.submit(paid)).preconfirmation;
  assert.deepEqual((await ledger.waitFate(paid)).inclusion?.position, position);
  assert.equal((await ledger.waitFate(unsent)).status, "dead");
});
