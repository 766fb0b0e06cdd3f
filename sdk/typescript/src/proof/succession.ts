// docs/spec/keys.md: the ledger's keys, and how each appoints the next.

import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import { fromHex } from "#primitives";

import { decode, type Hex, type Reader, u32 } from "./codec.js";
import {
  ed25519Holds,
  hash,
  ML_DSA_KEY_BYTES,
  ML_DSA_SIGNATURE_BYTES,
  mlDsaHolds,
  tagged,
} from "./crypto.js";
import { ensure } from "./error.js";

/** A scheme's place here is its code. */
export const SCHEMES = ["contract", "ed25519", "bls", "ml-dsa-65"] as const;
export type Scheme = (typeof SCHEMES)[number];

export const LEDGER_KEY_BYTES: Partial<Record<Scheme, number>> = {
  ed25519: 32,
  "ml-dsa-65": ML_DSA_KEY_BYTES,
};
const SHORT_BYTES = 64;
const MAX_CARRIED_BYTES = 16 << 10;

/** The claim that one key of the ledger has handed over to the key of this `number`. */
export interface Succession {
  readonly number: number;
  readonly key: Hex;
  readonly appointment: Hex;
  readonly acceptance: Hex;
}

/** The latest round, height, time and expiry that a statement of the ledger speaks of. */
export interface Dated {
  readonly round?: bigint;
  readonly height?: bigint;
  readonly timeMs?: bigint;
  readonly expiryMs?: bigint;
}

/** A key that a committee file has named. */
export interface TrustedKey {
  readonly number: number;
  readonly key: Hex;
  /** If it has been retired, the latest that it may speak of. */
  readonly last?: Required<Dated>;
}

/** A short one has only `signature`. */
interface LedgerSignature {
  readonly signature: Uint8Array;
  readonly carried?: Uint8Array;
  readonly successions: readonly Succession[];
}

export function schemeOf(key: Hex): Scheme {
  return key.length === 2 * ML_DSA_KEY_BYTES ? "ml-dsa-65" : "ed25519";
}

/** Nothing moves back to a curve. */
export function mayBecome(old: Scheme, next: Scheme): boolean {
  return next === old || next === "ml-dsa-65";
}

/** The key alone decides the scheme, so a signature of another never verifies. */
function holds(key: Hex, message: Uint8Array, signature: Uint8Array): boolean {
  return schemeOf(key) === "ed25519"
    ? signature.length === SHORT_BYTES && ed25519Holds(key, message, signature)
    : mlDsaHolds(key, message, signature);
}

function named(key: Hex): Uint8Array {
  const name = schemeOf(key) === "ed25519" ? key : hash("ledger-key", fromHex(key));
  return Uint8Array.of(SCHEMES.indexOf(schemeOf(key)), ...hexToBytes(name));
}

export function readSuccession(reader: Reader): Succession {
  const [number, scheme] = [reader.u32(), SCHEMES[reader.u8()]];
  const keyBytes = scheme && LEDGER_KEY_BYTES[scheme];
  ensure(keyBytes !== undefined, "malformed", "the ledger's key has an unknown scheme");
  const key = reader.hex(keyBytes);
  const [appointment, acceptance] = [reader.hex(reader.u32()), reader.hex(reader.u32())];
  return { number, key, appointment, acceptance };
}

function checkSuccession(network: Hex, old: Hex, succession: Succession): void {
  const { number, key, appointment, acceptance } = succession;
  const message = concatBytes(hexToBytes(network), u32(number), named(old), named(key));
  const isSigned =
    mayBecome(schemeOf(old), schemeOf(key)) &&
    holds(old, tagged("succession", message), fromHex(appointment)) &&
    holds(key, tagged("succession-acceptance", message), fromHex(acceptance));
  ensure(isSigned, "bad_signature", "a succession of the ledger's key does not verify");
}

export function lastNumber(successions: readonly Succession[]): number {
  return successions.at(-1)?.number ?? 0;
}

/** Verifies the successions that come after a trusted key, and returns the last key. */
export function follow(network: Hex, trusted: TrustedKey, successions: readonly Succession[]): Hex {
  let { number, key } = trusted;
  for (const succession of successions) {
    if (number === trusted.number && succession.number <= number) continue;
    const why = "the ledger's later key takes closing proofs, or a newer committee file";
    ensure(succession.number === number + 1, "unknown_ledger_key", why);
    checkSuccession(network, key, succession);
    ({ number, key } = succession);
  }
  return key;
}

function readSignature(reader: Reader): LedgerSignature {
  const short = reader.take(SHORT_BYTES);
  if (short.some((byte) => byte !== 0xff)) return { signature: short, successions: [] };
  const [carried, signature] = [reader.bytes(), reader.bytes()];
  const fits = carried.length <= MAX_CARRIED_BYTES && signature.length <= ML_DSA_SIGNATURE_BYTES;
  ensure(fits, "malformed", "the ledger's signature is too long");
  const successions: Succession[] = [];
  decode(carried, (each) => {
    while (each.left > 0) successions.push(readSuccession(each));
  });
  return { signature, carried, successions };
}

/** The encoding of the ledger's signature, of either form. */
export function takeSignature(reader: Reader): Uint8Array {
  const start = reader.at;
  readSignature(reader);
  return reader.since(start);
}

export function isLong(signature: Uint8Array): boolean {
  return signature.length > SHORT_BYTES;
}

/** Whether the successions claim to lead to this key or through it, and not past it to a rival. */
function claimDescent(successions: readonly Succession[], { number, key }: TrustedKey): boolean {
  const hasRival = successions.some((it) => it.number === number && it.key !== key);
  return lastNumber(successions) >= number && !hasRival;
}

export function isByRetiredKey(signature: Uint8Array, present: TrustedKey): boolean {
  return !claimDescent(decode(signature, readSignature).successions, present);
}

/** `known` has the oldest key first. `dates` are those of all that `message` is to prove. */
export function checkLedgerSignature(
  network: Hex,
  known: readonly TrustedKey[],
  message: Uint8Array,
  encoded: Uint8Array,
  dates: readonly Dated[],
): void {
  const { signature, carried, successions } = decode(encoded, readSignature);
  const trusted = known.filter((it) => claimDescent(successions, it)).at(-1);
  const retired = "it is signed by a key that the ledger has retired";
  ensure(trusted !== undefined, "retired_key", retired);
  const key = follow(network, trusted, successions);
  const signed = carried
    ? tagged("ledger-statement", concatBytes(hexToBytes(hash("successions", carried)), message))
    : message;
  ensure(holds(key, signed, signature), "bad_signature", "the ledger's signature does not verify");
  const { last } = trusted;
  ensure(!last || dates.every((date) => isWithin(date, last)), "retired_key", retired);
}

function isWithin(date: Dated, last: Required<Dated>): boolean {
  const parts = ["round", "height", "timeMs", "expiryMs"] as const;
  return parts.every((part) => (date[part] ?? 0n) <= last[part]);
}
