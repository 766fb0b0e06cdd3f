// A payment as one value, from which every copy of a program derives the same transactions.
// docs/spec/wallet.md has the rules.

import { concatBytes, isBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { fromBase64, fromHex, toBase64 } from "#primitives";

import { decodeFile, encodeFile, type Hex, u32, u64 } from "./proof/codec.js";
import { hash } from "./proof/crypto.js";
import { ensure, ProofError } from "./proof/error.js";
import type { Transaction } from "./proof/transaction.js";
import { payloadBytes, unsigned } from "./sender.js";

const UUID_V7 = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/i;
const ULID_DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const ULID = new RegExp(`^[${ULID_DIGITS}]{26}$`, "i");
/** From an id's time to its order's deadline. It leaves a minute of the usual limit for a fast clock. */
const ID_LIFETIME_MS = 240_000;
const RESPELT_ID =
  "payload has its id in another case than its name, so a retry could pay again. Use the name, " +
  "unless this payload may have been paid: see docs/integrate/paying.md";

export interface OrderFields {
  /** `committee.network`. */
  network: Hex;
  /** The public key that signs it. */
  sender: Hex;
  /** Tells it from the sender's other orders, in 1 to 100 bytes. */
  name: string;
  /** When its first attempt expires, in Unix milliseconds. */
  deadlineMs: bigint | number;
  payload: Uint8Array | string;
  /** How many attempts it may have, up to 1,000. By default one. */
  tries?: number;
  /** From one attempt's expiry to the next's. It must exceed the time to prove one dead. By default an hour. */
  stepMs?: number;
  /** Whether only the ledger may take it, so that its attempts are proved dead with no member. */
  ledgerOnly?: boolean;
}

/**
 * A payment (O1). Save `bytes` with the debt, and pay that at every retry. With any other field than
 * `tries` changed, it is another payment. So never take `deadlineMs` from the clock at the moment of paying.
 */
export class Order {
  readonly network: Hex;
  readonly sender: Hex;
  readonly name: string;
  readonly deadlineMs: bigint;
  /** A copy: writing to it does not change the order. */
  readonly payload: Uint8Array;
  readonly tries: number;
  readonly stepMs: number;
  readonly ledgerOnly: boolean;
  readonly #name: Uint8Array;
  readonly #payload: Uint8Array;

  constructor(fields: OrderFields) {
    const { network, sender, name, deadlineMs, payload, ...rest } = fields;
    const { tries = 1, stepMs = 3_600_000, ledgerOnly = false, ...unknown } = rest;
    for (const field in unknown) throw new TypeError(`an order has no field ${field}`);
    check(isText(network, /^[0-9a-f]{16}$/), "network must be committee.network");
    check(isText(sender, /^[0-9a-f]{64}$/), "sender must be a public key, in lower-case hex");
    // A lone surrogate has no UTF-8, so two names would be one.
    this.#name = utf8ToBytes(isText(name, /^\P{Surrogate}*$/u) ? name : "");
    check(isWithin(this.#name.length, 1, 100), "name must be text of 1 to 100 bytes");
    const timeMs = typeof deadlineMs === "bigint" ? Number(deadlineMs) : deadlineMs;
    check(isWithin(timeMs, 1e12, 1e14 - 1), "deadlineMs must be a Unix time in whole milliseconds");
    this.#payload = new Uint8Array(payloadBytes(payload));
    check(this.#payload.length <= 131_072, "payload must have at most 131,072 bytes");
    check(isWithin(tries, 1, 1_000), "tries must be a whole number from 1 to 1,000");
    check(isWithin(stepMs, 1, 2 ** 32 - 1), "stepMs must be a whole number from 1 to 2 ** 32 - 1");
    check(typeof ledgerOnly === "boolean", "ledgerOnly must be a boolean");
    [this.network, this.sender, this.name] = [network, sender, name];
    [this.deadlineMs, this.payload] = [BigInt(timeMs), this.#payload.slice()];
    [this.tries, this.stepMs, this.ledgerOnly] = [tries, stepMs, ledgerOnly];
    Object.freeze(this);
  }

  /**
   * The order that a request's UUIDv7 or ULID names. Its deadline is 240 s after the time in that id.
   * The payload may have the id only as `name` does: a UUID in lower case, a ULID in upper case.
   */
  static fromId({ id, ...rest }: Omit<OrderFields, "name" | "deadlineMs"> & { id: string }): Order {
    const isUuid = isText(id, UUID_V7);
    check(isUuid || isText(id, ULID), "id must be a UUIDv7 or a ULID, which holds a time");
    check(!("name" in rest || "deadlineMs" in rest), "id gives its name and its deadline");
    const name = isUuid ? id.toLowerCase() : id.toUpperCase();
    const timeMs = isUuid
      ? parseInt(name.slice(0, 8) + name.slice(9, 13), 16)
      : [...name.slice(0, 10)].reduce((sum, digit) => sum * 32 + ULID_DIGITS.indexOf(digit), 0);
    const order = new Order({ ...rest, name, deadlineMs: timeMs + ID_LIFETIME_MS });
    const text = new TextDecoder().decode(order.payload);
    for (const usual of [name, name.replaceAll("-", "")]) {
      const found = text.match(new RegExp(usual, "gi")) ?? [];
      check(!found.some((it) => it !== usual), RESPELT_ID);
    }
    return order;
  }

  /**
   * Reads `bytes`, or the base64 that `JSON.stringify` makes of an order. It throws a `ProofError` if
   * that is damaged, as it would then be another payment.
   */
  static decode(saved: Uint8Array | string): Order {
    if (!(typeof saved === "string" || isBytes(saved))) {
      throw new TypeError("a saved order is a Uint8Array, or a string of base64");
    }
    return decodeFile("LKOR", typeof saved === "string" ? fromBase64(saved) : saved, (reader) => {
      const front = { network: reader.hex(8), sender: reader.hex(32), ledgerOnly: reader.flag() };
      const schedule = { deadlineMs: reader.u64(), stepMs: reader.u32(), tries: reader.u32() };
      const [name, payload] = [reader.bytes(), reader.bytes()];
      ensure(checksum(reader.since(0)) === reader.hex(8), "malformed", "the order is damaged");
      try {
        const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(name);
        return new Order({ ...front, ...schedule, name: text, payload });
      } catch (error) {
        throw new ProofError("malformed", (error as Error).message);
      }
    });
  }

  /** Its encoding. */
  get bytes(): Uint8Array {
    const front = [fromHex(this.network + this.sender), Uint8Array.of(+this.ledgerOnly)];
    const schedule = [u64(this.deadlineMs), u32(this.stepMs), u32(this.tries)];
    const tails = [this.#name, this.#payload].flatMap((it) => [u32(it.length), it]);
    const body = encodeFile("LKOR", ...front, ...schedule, ...tails);
    return concatBytes(body, fromHex(checksum(body)));
  }

  toJSON(): string {
    return toBase64(this.bytes);
  }

  /** The id of an attempt, numbered from 0. Looking it up needs no key, and pays nothing. */
  attemptId(number: number): Hex {
    return this.attempt(number).id;
  }

  /** @internal An attempt without its signature (O2). */
  attempt(number: number): Transaction {
    const named = hash("order", concatBytes(u64(this.deadlineMs), this.#name));
    const expiryMs = this.deadlineMs + BigInt(number * this.stepMs);
    const options = {
      expiryMs,
      salt: BigInt(`0x${named.slice(0, 16)}`),
      ledgerOnly: this.ledgerOnly,
    };
    return unsigned(this.network, this.sender, this.#payload, options);
  }
}

function check(holds: boolean, rule: string): void {
  if (!holds) throw new RangeError(`an order's ${rule}`);
}

function isText(value: unknown, pattern: RegExp): boolean {
  return typeof value === "string" && pattern.test(value);
}

function isWithin(value: number, least: number, most: number): boolean {
  return Number.isInteger(value) && value >= least && value <= most;
}

function checksum(body: Uint8Array): Hex {
  return hash("order-checksum", body).slice(0, 16);
}
