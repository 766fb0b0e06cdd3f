// The client while every member of a real committee is replaced.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { dirname } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Client, Committee, Sender } from "@larkspur/sdk";

import { startNetwork } from "./network.js";

const script = fileURLToPath(new URL("../../replace-members.sh", import.meta.url));

async function confirmed(submission) {
  const outcome = await submission;
  assert.equal(outcome.status, "confirmed", outcome.refusal?.message);
  return outcome.preconfirmation;
}

test("payments, a stream and a feed go on while every member is replaced", async (t) => {
  const network = await startNetwork();
  const [committee, sender] = [Committee.parse(network.committeeText), new Sender()];
  const [busy, idle] = [new Client(committee), new Client(committee)];
  const [browser, stream] = [new Client(committee, { httpOnly: true }), busy.stream(sender)];
  const pay = (client) => client.submit(sender.sign(committee, "pay"));
  const first = await pay(idle);

  const stdio = ["pipe", "pipe", "inherit"];
  const operators = spawn(script, [dirname(network.committeePath)], { stdio });
  const exited = once(operators, "exit");
  t.after(async () => {
    operators.stdin.end();
    await exited;
    await network.stop();
  });
  await confirmed(first);

  const [last, followed] = [sender.sign(committee, "last", { lifetimeMs: 200_000 }), new Map()];
  const following = (async () => {
    for await (const event of busy.follow({ fromHeight: 1n })) {
      for (const { position, transaction } of event.entries ?? []) {
        assert.ok(!followed.has(transaction.id));
        followed.set(transaction.id, position);
      }
      if (followed.has(last.id)) return;
    }
  })();

  const ways = [() => pay(busy), () => pay(browser), () => stream.submit(stream.sign("order"))];
  const sent = ways.map(() => []);
  const send = () => ways.forEach((way, nth) => sent[nth].push(way()));
  const replaced = Promise.race([once(operators.stdout, "data"), exited]);
  while (!(await Promise.race([replaced, sleep(30)]))) send();
  assert.equal(String(await replaced), "replaced\n");
  [0, 1, 2, 3].forEach(network.kill);
  send();
  const proofs = await Promise.all(sent.map((some) => Promise.all(some.map(confirmed))));
  for (const client of [idle, new Client(committee)]) await confirmed(pay(client));
  await confirmed(busy.submit(last));
  await following;

  for (const some of proofs) {
    assert.deepEqual(new Set(some.map((it) => it.certified.header.epoch)), new Set([1n, 2n]));
    for (const { id, position } of some) assert.deepEqual(followed.get(id), position);
  }
  const ordered = proofs[2].map(({ id }) => id);
  assert.deepEqual(
    [...followed.keys()].filter((id) => ordered.includes(id)),
    ordered,
  );
});
