// Section 4: transactions.

import { ed25519 } from "@noble/curves/ed25519.js";
import {
  bytesToHex,
  concatBytes,
  hexToBytes,
  randomBytes,
  utf8ToBytes,
} from "@noble/hashes/utils.js";

import { decode, type Hex, type Reader, u32, u64, VERSION } from "./codec.js";
import type { Committee } from "./committee.js";
import { ed25519Holds, hash, tagged } from "./crypto.js";
import { ensure } from "./error.js";

const BYTES_BEFORE_PAYLOAD = 62;
const DEFAULT_LIFETIME_MS = 60_000;

export interface Transaction {
  /** 80 hex digits: the expiry, and then a hash of everything but the signature. */
  readonly id: Hex;
  readonly ledgerOnly: boolean;
  readonly network: Hex;
  readonly expiryMs: bigint;
  readonly sender: Hex;
  readonly salt: bigint;
  readonly payload: Uint8Array;
  readonly signature: Uint8Array;
  /** Its encoding. Store this before sending: to send it again is always safe. */
  readonly bytes: Uint8Array;
}

export interface SignOptions {
  /** Unix milliseconds. By default a minute from now, or half the network's limit if that is less. */
  expiryMs?: bigint;
  /** By default random, so that equal payloads make different transactions. */
  salt?: bigint;
  /** The committee never takes it, so its forced position is exact at once. */
  ledgerOnly?: boolean;
}

/** A sender's Ed25519 key. */
export class Sender {
  readonly publicKey: Hex;
  readonly #seed: Uint8Array;

  /** From a secret seed of 32 bytes, or else with a new random key. */
  constructor(seed: Uint8Array = randomBytes(32)) {
    this.#seed = new Uint8Array(seed);
    this.publicKey = bytesToHex(ed25519.getPublicKey(seed));
  }

  /** Signs `payload`, as UTF-8 if it is a string. Throws `oversized` if no member would take it. */
  sign(committee: Committee, payload: Uint8Array | string, options: SignOptions = {}): Transaction {
    const data = typeof payload === "string" ? utf8ToBytes(payload) : payload;
    checkSize(committee, data);
    const lifetimeMs = Math.min(DEFAULT_LIFETIME_MS, committee.parameters.maxLifetimeMs >>> 1);
    const body = concatBytes(
      Uint8Array.of(VERSION, options.ledgerOnly ? 1 : 0),
      hexToBytes(committee.network),
      u64(options.expiryMs ?? BigInt(Date.now() + lifetimeMs)),
      hexToBytes(this.publicKey),
      options.salt === undefined ? randomBytes(8) : u64(options.salt),
      u32(data.length),
      data,
    );
    const signature = ed25519.sign(tagged("tx", hexToBytes(hash("id", body))), this.#seed);
    return decode(concatBytes(body, signature), readTransaction);
  }
}

export function readTransaction(reader: Reader): Transaction {
  ensure(reader.left >= BYTES_BEFORE_PAYLOAD, "malformed", "the input ends early");
  const start = reader.at;
  reader.version();
  const ledgerOnly = reader.flag();
  const network = reader.hex(8);
  const expiryMs = reader.u64();
  const sender = reader.hex(32);
  const salt = reader.u64();
  const payload = reader.bytes();
  const id = expiryMs.toString(16).padStart(16, "0") + hash("id", reader.since(start));
  const signature = reader.take(64);
  const bytes = reader.since(start);
  return { id, ledgerOnly, network, expiryMs, sender, salt, payload, signature, bytes };
}

export function checkTransaction(committee: Committee, transaction: Transaction): void {
  const { id, network, sender, payload, signature } = transaction;
  committee.checkNetwork(network);
  checkSize(committee, payload);
  const holds = ed25519Holds(sender, tagged("tx", hexToBytes(id).subarray(8)), signature);
  ensure(holds, "bad_signature", "the sender's signature does not verify");
}

/** Checks a transaction's network, size and signature, but not its expiry. */
export function verifyTransaction(committee: Committee, bytes: Uint8Array): Transaction {
  const transaction = decode(bytes, readTransaction);
  checkTransaction(committee, transaction);
  return transaction;
}

/** What a header or a round holds for its transactions' signatures. */
export function signaturesHash(transactions: readonly Transaction[]): Hex {
  const signatures = new Uint8Array(64 * transactions.length);
  transactions.forEach(({ signature }, slot) => signatures.set(signature, 64 * slot));
  return hash("signatures", signatures);
}

function checkSize(committee: Committee, payload: Uint8Array): void {
  const limit = committee.parameters.maxPayloadBytes;
  ensure(payload.length <= limit, "oversized", `the payload has more than ${limit} bytes`);
}
