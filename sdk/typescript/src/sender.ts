// Signing transactions, in the format of section 4 of docs/spec/formats.md.

import { concatBytes, isBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { type Ed25519Signer, ed25519Signer, fromHex, toHex } from "#primitives";
import { runnerFor } from "#runtime";

import { type Hex, u32, u64, VERSION } from "./proof/codec.js";
import type { Committee } from "./proof/committee.js";
import { ed25519Holds } from "./proof/crypto.js";
import { ensure } from "./proof/error.js";
import { withJson } from "./proof/json.js";
import {
  BYTES_BEFORE_PAYLOAD,
  checkSize,
  COMMITTEE_ONLY,
  ID_BYTES,
  idOf,
  LEDGER_ONLY,
  ORDERED,
  signedMessage,
  type Transaction,
} from "./proof/transaction.js";

const DEFAULT_LIFETIME_MS = 60_000;
const SIGNATURES_PER_TASK = 256;

export interface SignOptions {
  /** Unix milliseconds. By default a minute from now, or half the network's limit if that is less. */
  expiryMs?: bigint;
  /** By default random, so that equal payloads make different transactions. */
  salt?: bigint;
  // Gains a forced position that is exact at once, and a proof of absence that needs no member;
  // there is no gain to measure. Off because the transaction then gets no pre-confirmation. Turn it
  // on for an exit that must work while the committee is silent (journal 080).
  /** The committee never takes it, so its forced position is exact at once. */
  ledgerOnly?: boolean;
  // Makes the expiry a deadline: without it, a deposit that lived 1 s was executed 13.8 s late with
  // rounds of 15 s. Off because the transaction then cannot be forced past a committee that censors
  // it. Turn it on for quotes and whatever else is harmful when late (journal 149).
  /** The ledger never forces it, so its expiry is a deadline in log time. */
  committeeOnly?: boolean;
  /**
   * The id of a transaction that must get its position first. This one is then committee-only, and
   * the other's expiry, rounded down to a whole second, is a deadline for it too.
   */
  after?: Hex | undefined;
}

export function defaultLifetimeMs(committee: Committee): number {
  return Math.min(DEFAULT_LIFETIME_MS, committee.parameters.maxLifetimeMs >>> 1);
}

const signedHere = new WeakSet<Transaction>();

/** Whether a `Sender` returned this very object, so that its signature needs no check. */
export function isSignedHere(transaction: Transaction): boolean {
  return signedHere.has(transaction);
}

/** A sender's Ed25519 key. */
export class Sender {
  readonly publicKey: Hex;
  readonly #seed: Uint8Array;
  readonly #signer: Ed25519Signer;

  /** From a secret seed of 32 bytes, or else with a new random key. */
  constructor(seed: Uint8Array = randomBytes(32)) {
    if (!isBytes(seed)) throw new TypeError("a seed is a Uint8Array");
    if (seed.length !== 32) throw new RangeError("a seed has 32 bytes");
    this.#seed = new Uint8Array(seed);
    this.#signer = ed25519Signer(seed);
    this.publicKey = toHex(this.#signer.publicKey);
  }

  /** Signs `payload`, as UTF-8 if it is a string. Throws `oversized` if no member would take it. */
  sign(committee: Committee, payload: Uint8Array | string, options: SignOptions = {}): Transaction {
    return this.complete(draft(committee, this.publicKey, payload, options));
  }

  /** @internal Signs what `unsigned` has made. */
  complete(transaction: Transaction): Transaction {
    return withSignature(transaction, this.#signer.sign(signedMessage(transaction.id)));
  }

  /**
   * Signs each payload as `sign` would, and lists them likewise. In Node the signatures are made in
   * worker threads, so the event loop spends about a third of the time that `sign` takes.
   */
  async signAll(
    committee: Committee,
    payloads: readonly (Uint8Array | string)[],
    options: SignOptions = {},
  ): Promise<Transaction[]> {
    const transactions = payloads.map((payload) =>
      draft(committee, this.publicKey, payload, options),
    );
    const tasks = [];
    for (let start = 0; start < transactions.length; start += SIGNATURES_PER_TASK) {
      tasks.push(
        this.#signInWorker(committee, transactions.slice(start, start + SIGNATURES_PER_TASK)),
      );
    }
    await Promise.all(tasks);
    return transactions;
  }

  async #signInWorker(committee: Committee, transactions: readonly Transaction[]): Promise<void> {
    const messages = transactions.flatMap(({ id }) => {
      const message = signedMessage(id);
      return [Uint8Array.of(message.length), message];
    });
    const signatures = (await runnerFor(committee)("sign", concatBytes(this.#seed, ...messages)))!;
    transactions.forEach((each, index) =>
      withSignature(each, signatures.subarray(64 * index, 64 * index + 64)),
    );
  }
}

/** A sender whose key is in a KMS, an HSM or a browser's key store. */
export class RemoteSender {
  readonly #sign: (message: Uint8Array) => Promise<Uint8Array | ArrayBuffer>;

  /**
   * `sign` gets a message of 47 bytes, and must sign those very bytes with Ed25519. Its signatures are
   * verified, and its errors are passed on. It need not be deterministic, as no id covers a signature.
   */
  constructor(
    readonly publicKey: Hex,
    sign: (message: Uint8Array) => Promise<Uint8Array | ArrayBuffer>,
  ) {
    const isKey = typeof publicKey === "string" && /^[0-9a-f]{64}$/.test(publicKey);
    if (!isKey || typeof sign !== "function") {
      throw new TypeError("give the public key as 64 hex digits in lower case, and a function");
    }
    this.#sign = sign;
  }

  /** As `Sender.sign`. */
  async sign(
    committee: Committee,
    payload: Uint8Array | string,
    options: SignOptions = {},
  ): Promise<Transaction> {
    return this.complete(draft(committee, this.publicKey, payload, options));
  }

  /** @internal Signs what `unsigned` has made. */
  async complete(transaction: Transaction): Promise<Transaction> {
    const signature = new Uint8Array(await this.#sign(signedMessage(transaction.id)));
    const holds =
      signature.length === 64 &&
      ed25519Holds(this.publicKey, signedMessage(transaction.id), signature);
    ensure(holds, "bad_signature", "the remote signature is not plain Ed25519 by that key");
    return withSignature(transaction, signature);
  }
}

export function payloadBytes(payload: Uint8Array | string): Uint8Array {
  if (typeof payload === "string") return utf8ToBytes(payload);
  if (isBytes(payload)) return payload;
  throw new TypeError("a payload is a Uint8Array or a string");
}

/** `unsigned`, with the options checked and their defaults filled in. */
export function draft(
  committee: Committee,
  sender: Hex,
  payload: Uint8Array | string,
  options: SignOptions,
): Transaction {
  const [data, { after, ledgerOnly }] = [payloadBytes(payload), options];
  if (after !== undefined && !/^[0-9a-f]{80}$/.test(after)) {
    throw new RangeError("after must be a transaction's id: 80 hex digits in lower case");
  }
  checkSize(committee, data, after);
  const { expiryMs = BigInt(Date.now() + defaultLifetimeMs(committee)), salt = randomSalt() } =
    options;
  if (typeof expiryMs !== "bigint" || typeof salt !== "bigint") {
    throw new TypeError("expiryMs and salt must each be a bigint");
  }
  const committeeOnly = after !== undefined || options.committeeOnly;
  if (ledgerOnly && committeeOnly) {
    throw new RangeError("a transaction cannot be both ledger-only and committee-only or ordered");
  }
  return unsigned(committee.network, sender, data, {
    expiryMs,
    salt,
    ledgerOnly,
    committeeOnly,
    after,
  });
}

/** A transaction with its final id, and zeros for a signature. */
export function unsigned(
  network: Hex,
  sender: Hex,
  data: Uint8Array,
  options: SignOptions & { expiryMs: bigint; salt: bigint },
): Transaction {
  const { expiryMs, salt, ledgerOnly = false, committeeOnly = false, after } = options;
  // The offsets are those of the specification's table.
  const payloadAt = BYTES_BEFORE_PAYLOAD + (after ? ID_BYTES : 0);
  const bodyLength = payloadAt + data.length;
  const bytes = new Uint8Array(bodyLength + 64);
  bytes[0] = VERSION;
  bytes[1] = after ? ORDERED : ledgerOnly ? LEDGER_ONLY : committeeOnly ? COMMITTEE_ONLY : 0;
  bytes.set(fromHex(network), 2);
  bytes.set(u64(expiryMs), 10);
  bytes.set(fromHex(sender), 18);
  bytes.set(u64(salt), 50);
  bytes.set(u32(bodyLength - BYTES_BEFORE_PAYLOAD), 58);
  if (after) bytes.set(fromHex(after), BYTES_BEFORE_PAYLOAD);
  bytes.set(data, payloadAt);

  return withJson({
    id: idOf(expiryMs, bytes.subarray(0, bodyLength)),
    ledgerOnly,
    committeeOnly,
    after,
    network,
    expiryMs,
    sender,
    salt,
    payload: bytes.subarray(payloadAt, bodyLength),
    signature: bytes.subarray(bodyLength),
    bytes,
  });
}

function withSignature(transaction: Transaction, signature: Uint8Array): Transaction {
  transaction.signature.set(signature);
  signedHere.add(transaction);
  return transaction;
}

const salts = new BigUint64Array(512);
let saltsLeft = 0;

/** Salts are drawn in bulk, because each call of the generator costs microseconds. */
function randomSalt(): bigint {
  if (saltsLeft === 0) saltsLeft = crypto.getRandomValues(salts).length;
  return salts[--saltsLeft]!;
}
