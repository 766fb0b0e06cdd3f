// Section 4: transactions.

import { fromHex, toHex } from "#primitives";

import { decode, type Hex, type Reader } from "./codec.js";
import type { Committee } from "./committee.js";
import { ed25519Holds, hash, tagged } from "./crypto.js";
import { Committees, type Trusted } from "./epochs.js";
import { ensure } from "./error.js";
import { withJson } from "./json.js";

export const BYTES_BEFORE_PAYLOAD = 62;
export const LEDGER_ONLY = 1;
export const COMMITTEE_ONLY = 2;
export const ORDERED = 6;
export const ID_BYTES = 40;

export interface Transaction {
  /** 80 hex digits: the expiry, and then a hash of everything but the signature. */
  readonly id: Hex;
  readonly ledgerOnly: boolean;
  readonly committeeOnly: boolean;
  /** If it is ordered, the id of the transaction that must have an earlier position. */
  readonly after: Hex | undefined;
  readonly network: Hex;
  readonly expiryMs: bigint;
  readonly sender: Hex;
  readonly salt: bigint;
  readonly payload: Uint8Array;
  readonly signature: Uint8Array;
  /** Its encoding. Store this before sending: to send it again is always safe. */
  readonly bytes: Uint8Array;
}

export function idOf(expiryMs: bigint, body: Uint8Array): Hex {
  return expiryMs.toString(16).padStart(16, "0") + hash("id", body);
}

export function signedMessage(id: Hex): Uint8Array {
  return tagged("tx", fromHex(id).subarray(8));
}

export function readTransaction(reader: Reader): Transaction {
  ensure(reader.left >= BYTES_BEFORE_PAYLOAD, "malformed", "the input ends early");
  const start = reader.at;
  reader.version();
  const flags = reader.u8();
  ensure(flags <= COMMITTEE_ONLY || flags === ORDERED, "malformed", "its flags are unknown");
  const [ledgerOnly, committeeOnly] = [flags === LEDGER_ONLY, (flags & COMMITTEE_ONLY) !== 0];
  const network = reader.hex(8);
  const expiryMs = reader.u64();
  const sender = reader.hex(32);
  const salt = reader.u64();
  let payload = reader.bytes();
  let after: Hex | undefined;
  if (flags === ORDERED) {
    ensure(payload.length >= ID_BYTES, "malformed", "too short for the id that it is to follow");
    [after, payload] = [toHex(payload.subarray(0, ID_BYTES)), payload.subarray(ID_BYTES)];
  }
  const id = idOf(expiryMs, reader.since(start));
  const signature = reader.take(64);
  const bytes = reader.since(start);
  return withJson({
    id,
    ledgerOnly,
    committeeOnly,
    after,
    network,
    expiryMs,
    sender,
    salt,
    payload,
    signature,
    bytes,
  });
}

export function checkTransaction(committee: Committee, transaction: Transaction): void {
  committee.checkNetwork(transaction.network);
  checkSize(committee, transaction.payload, transaction.after);
  checkSigned(committee, transaction);
}

/** Checks all but its size, which a later committee may allow. */
export function checkSigned(committee: Committee, transaction: Transaction): Transaction {
  const { id, network, sender, signature } = transaction;
  committee.checkNetwork(network);
  const holds = ed25519Holds(sender, signedMessage(id), signature);
  ensure(holds, "bad_signature", "the sender's signature does not verify");
  return transaction;
}

/** Requires that its flags allow it in a slot that is forced, or in one that is not. */
export function checkSlot({ ledgerOnly, committeeOnly }: Transaction, forced: boolean): void {
  const barred = forced ? committeeOnly : ledgerOnly;
  ensure(!barred, "malformed", "the transaction's flags do not allow it in that slot");
}

/** Checks a transaction's network, size and signature, but not its expiry. */
export function verifyTransaction(trusted: Trusted, bytes: Uint8Array): Transaction {
  const committee = Committees.from(trusted).newest;
  const transaction = decode(bytes, readTransaction);
  checkTransaction(committee, transaction);
  return transaction;
}

/** The id that an ordered transaction names counts toward the limit. */
export function checkSize(committee: Committee, payload: Uint8Array, after: Hex | undefined): void {
  const limit = committee.parameters.maxPayloadBytes - (after === undefined ? 0 : ID_BYTES);
  ensure(payload.length <= limit, "oversized", `the payload has more than ${limit} bytes`);
}
