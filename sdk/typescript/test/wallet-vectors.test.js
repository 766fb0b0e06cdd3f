// docs/spec/wallet-vectors.json, and what an order refuses.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Order, ProofError, Sender } from "@larkspur/sdk";

import { committees } from "./vectors.js";

const path = new URL("../../../docs/spec/wallet-vectors.json", import.meta.url);
const { network, seed, sender, ...vectors } = JSON.parse(readFileSync(path, "utf8"));
const [bytesOf, hexOf] = [
  (hex) => Buffer.from(hex, "hex"),
  (it) => Buffer.from(it).toString("hex"),
];
const key = new Sender(bytesOf(seed));

test("an order has its encoding and its attempts", () => {
  for (const { name, payload, tries, hex, attempts, ...it } of vectors.orders) {
    const schedule = { deadlineMs: it.deadline_ms, stepMs: it.step_ms, ledgerOnly: it.ledger_only };
    const order = new Order({
      network,
      sender,
      name,
      payload: bytesOf(payload),
      tries,
      ...schedule,
    });
    const viaJson = Order.decode(JSON.parse(JSON.stringify(order)));
    for (const same of [order, Order.decode(bytesOf(hex)), viaJson, new Order({ ...order })]) {
      assert.equal(hexOf(same.bytes), hex);
    }
    for (const { number, id, hex } of attempts) {
      assert.equal(order.attemptId(number), id);
      assert.equal(hexOf(key.complete(order.attempt(number)).bytes), hex);
    }
  }
});

test("a damaged order is refused", () => {
  for (const { why, hex } of vectors.invalid_orders) {
    assert.throws(() => Order.decode(bytesOf(hex)), ProofError, why);
  }
  assert.throws(() => Order.decode(undefined), TypeError);
});

test("an id gives the name and the deadline", () => {
  const rest = { network, sender, payload: "5", tries: 2 };
  for (const { id, name, deadline_ms: deadlineMs } of vectors.ids) {
    assert.deepEqual(
      Order.fromId({ id, ...rest }).bytes,
      new Order({ name, deadlineMs, ...rest }).bytes,
    );
  }
  for (const id of [...vectors.invalid_ids, undefined, 17]) {
    assert.throws(() => Order.fromId({ id, ...rest }), RangeError, `${id}`);
  }
  assert.throws(
    () => Order.fromId({ id: vectors.ids[0].id, deadlineMs: 1e12, ...rest }),
    RangeError,
  );
});

test("a wrong field is named, and nothing changes an order", () => {
  const reused = Buffer.from("pay 5");
  const order = new Order({ network, sender, name: "k", deadlineMs: 1e12, payload: reused });
  const before = order.attemptId(0);
  for (const buffer of [reused, order.payload, order.bytes]) buffer.fill(0);
  assert.throws(() => (order.tries = 2), TypeError);
  assert.equal(order.attemptId(0), before);
  for (const [field, values] of Object.entries({
    network: [committees.of_4, ""],
    sender: [key, sender.toUpperCase()],
    name: [17, "", "é".repeat(51), "\ud800"],
    deadlineMs: [undefined, new Date(), 1.7e9, 1e12 + 0.5, "1700000000000"],
    payload: [5, {}, new ArrayBuffer(3), new Uint8Array(131_073)],
    tries: [0, 1.5],
    stepMs: [0, 2 ** 32],
    ledgerOnly: ["false"],
    retries: [24],
  })) {
    for (const value of values) {
      assert.throws(() => new Order({ ...order, [field]: value }), new RegExp(field));
    }
  }
});

test("signing refuses a value of the wrong type", async () => {
  for (const [payload, options] of [
    [new ArrayBuffer(3)],
    [{}],
    [5],
    ["", { expiryMs: 1 }],
    ["", { salt: "1" }],
  ]) {
    assert.throws(() => key.sign(committees.of_4, payload, options), TypeError);
    await assert.rejects(key.signAll(committees.of_4, [payload], options), TypeError);
  }
  assert.throws(() => new Sender("7".repeat(32)), TypeError);
});

test("a payload may have the id only as the order's name spells it", () => {
  for (const { id, name } of vectors.ids) {
    const from = (payload) => Order.fromId({ network, sender, id, payload });
    const swapped = name.includes("-") ? name.toUpperCase() : name.toLowerCase();
    for (const payload of [`pay 5 for ${name}`, name.replaceAll("-", "")]) {
      assert.equal(Buffer.from(from(payload).payload).toString(), payload);
    }
    const binary = Buffer.from(`\xff${name} ${swapped}.`, "latin1");
    for (const payload of [swapped, swapped.replaceAll("-", ""), binary]) {
      assert.throws(() => from(payload), /another case/);
    }
  }
});
