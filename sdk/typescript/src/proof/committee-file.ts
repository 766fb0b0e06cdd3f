// Section 3, checks 1 and 2: the shape of the committee file.

import { hexToBytes } from "@noble/hashes/utils.js";

import { decode, type Hex } from "./codec.js";
import { ML_DSA_KEY_BYTES } from "./crypto.js";
import { ensure, ProofError } from "./error.js";
import { MAX_U32, MAX_U64 } from "./position.js";
import {
  LEDGER_KEY_BYTES,
  readSuccession,
  type Scheme,
  SCHEMES,
  type Succession,
} from "./succession.js";

export interface Member {
  readonly name: string;
  readonly identityKey: Hex;
  readonly certifyingKey: Hex;
  /** Empty for a key of ML-DSA-65, which needs no such proof. */
  readonly possession: Hex;
  readonly peerAddress: string;
  readonly url: string;
}

export interface Parameters {
  readonly maxPayloadBytes: number;
  readonly maxLifetimeMs: number;
  readonly maxSegmentLength: number;
  readonly maxForcedPerRound: number;
}

/** A settlement contract on Ethereum. */
export interface Contract {
  readonly chainId: number;
  /** `0x` and 40 lower-case hex digits. */
  readonly address: string;
  readonly roundSeconds: number;
}

/** The signature scheme of each kind of key. */
export interface Schemes {
  readonly certifying: Scheme;
  readonly identity: Scheme;
  readonly ledger: Scheme;
}

export interface CommitteeFile {
  readonly network: Hex;
  readonly epoch: bigint;
  /** The version of the members' protocol. Only a first epoch's file may leave it out. */
  readonly protocol: number | undefined;
  readonly parameters: Parameters;
  /** The stand-in's key or a contract, and where the ledger's API is served. */
  readonly ledger: { readonly url: string } & (
    | { readonly key: Hex; readonly contract?: undefined }
    | { readonly key?: undefined; readonly contract: Contract }
  );
  /** Only a file of version 3 names them. */
  readonly schemes: Schemes | undefined;
  /** How many members store each payload, if a file of version 3 says so. Otherwise a quorum does. */
  readonly copies: number | undefined;
  /** The latest successions of the ledger's key. The last names the present one. */
  readonly ledgerSuccessions: readonly Succession[];
  readonly members: readonly Member[];
}

/** From version 3 on, a file has a key with this prefix, which names the first release that reads it. */
const NEEDS_PREFIX = "needs-larkspur-";
const NEEDS = `${NEEDS_PREFIX}0.3`;

/** In valid JSON: a string, with its colon if it is a key; or a number. */
const TOKEN = /("(?:[^"\\]|\\.)*")(\s*:)?|-?\d[\d.eE+-]*/g;

export function parseCommitteeFile(source: string): CommitteeFile {
  let keysRead = 0;
  const object = <T>(value: unknown, read: (field: (key: string) => unknown) => T): T =>
    read((key) => {
      const present = typeof value === "object" && value !== null && Object.hasOwn(value, key);
      ensure(present, "bad_committee", `the key "${key}" is missing`);
      keysRead += 1;
      return (value as Record<string, unknown>)[key];
    });

  const { root, keysWritten } = parseExactly(source);
  const keys = Object.keys(Object(root));
  const later = keys.find((key) => key.startsWith(NEEDS_PREFIX) && key !== NEEDS);
  const release = JSON.stringify(later?.slice(NEEDS_PREFIX.length));
  ensure(later === undefined, "bad_committee", `it needs Larkspur ${release} or later`);
  const isThird = keys.includes(NEEDS);
  ensure(
    !isThird || object(root, (field) => field(NEEDS)) === true,
    "bad_committee",
    `expected true for ${NEEDS}`,
  );
  const { version, ...file } = object(root, (field) => ({
    version: integer(field("version"), 255n),
    network: hex(field("network"), 8),
    epoch: integer(field("epoch"), MAX_U64),
    protocol: isThird || keys.includes("protocol") ? u32(field("protocol")) : undefined,
    parameters: object(field("parameters"), (field) => ({
      maxPayloadBytes: u32(field("max_payload_bytes")),
      maxLifetimeMs: u32(field("max_lifetime_ms")),
      maxSegmentLength: u32(field("max_segment_length")),
      maxForcedPerRound: u32(field("max_forced_per_round")),
    })),
    ledger: object(field("ledger"), (field) => ({
      ...(Object.hasOwn(Object((root as { ledger: unknown }).ledger), "contract")
        ? {
            contract: {
              chainId: positive(field("chain_id")),
              address: unmark(
                field("contract"),
                /^s0x[0-9a-fA-F]{40}$/,
                "an address",
              ).toLowerCase(),
              roundSeconds: positive(field("round_seconds")),
            },
          }
        : { key: ledgerKey(field("key")) }),
      url: text(field("url")),
    })),
    schemes: isThird
      ? object(field("schemes"), (field) => ({
          certifying: scheme(field("certifying")),
          identity: scheme(field("identity")),
          ledger: scheme(field("ledger")),
        }))
      : undefined,
    copies: isThird && keys.includes("copies") ? u32(field("copies")) : undefined,
    ledgerSuccessions: isThird ? list(field("ledger_successions")).map(succession) : [],
    members: list(field("members")).map((member) =>
      object(member, (field) => ({
        name: text(field("name")),
        identityKey: hex(field("identity_key"), 32),
        ...(Object.hasOwn(Object(member), "possession")
          ? {
              certifyingKey: hex(field("certifying_key"), 96),
              possession: hex(field("possession"), 48),
            }
          : { certifyingKey: hex(field("certifying_key"), ML_DSA_KEY_BYTES), possession: "" }),
        peerAddress: text(field("peer_address")),
        url: text(field("url")),
      })),
    ),
  }));
  ensure(keysRead === keysWritten, "bad_committee", "a key is unknown, or given twice");
  const expected = isThird ? 3n : file.protocol === undefined ? 1n : 2n;
  const why = `a file with these keys has version ${expected}, and none above 3 is known`;
  ensure(version === expected, "version", why);
  return file;
}

/**
 * `JSON.parse` rounds large numbers and hides repeated keys. So keys are counted in the text, and
 * every other string or number is parsed as a string with a letter in front: `s` or `n`.
 */
function parseExactly(source: string): { root: unknown; keysWritten: number } {
  try {
    JSON.parse(source);
  } catch {
    throw new ProofError("bad_committee", "the committee file is not JSON");
  }
  let keysWritten = 0;
  const marked = source.replace(TOKEN, (token, string?: string, colon?: string) => {
    if (!colon) return string ? `"s${string.slice(1)}` : `"n${token}"`;
    keysWritten += 1;
    return token;
  });
  return { root: JSON.parse(marked), keysWritten };
}

function unmark(value: unknown, marked: RegExp, expected: string): string {
  ensure(typeof value === "string" && marked.test(value), "bad_committee", `expected ${expected}`);
  return value.slice(1);
}

/** U+FFFD is what a lenient decoder leaves in place of bytes that are not UTF-8. */
function text(value: unknown): string {
  return unmark(value, /^s[^\p{Surrogate}\uFFFD]*$/u, "a string in UTF-8");
}

function hex(value: unknown, bytes: number): Hex {
  const digits = new RegExp(`^s[0-9a-fA-F]{${2 * bytes}}$`);
  return unmark(value, digits, `${bytes} bytes in hex`).toLowerCase();
}

function ledgerKey(value: unknown): Hex {
  const lengths = Object.values(LEDGER_KEY_BYTES);
  return hex(value, lengths.find((bytes) => 2 * bytes === text(value).length) ?? 32);
}

function scheme(value: unknown): Scheme {
  const found = SCHEMES.find((name) => name === text(value));
  ensure(found !== undefined, "bad_committee", "a signature scheme is unknown");
  return found;
}

function succession(value: unknown): Succession {
  const bytes = hexToBytes(hex(value, text(value).length >> 1));
  try {
    return decode(bytes, readSuccession);
  } catch {
    throw new ProofError("bad_committee", "a succession is malformed");
  }
}

function integer(value: unknown, max: bigint): bigint {
  const integer = BigInt(unmark(value, /^n\d{1,20}$/, "a whole number"));
  ensure(integer <= max, "bad_committee", `${integer} is too large`);
  return integer;
}

function u32(value: unknown): number {
  return Number(integer(value, BigInt(MAX_U32)));
}

function positive(value: unknown): number {
  ensure(u32(value) > 0, "bad_committee", "expected a number above 0");
  return u32(value);
}

function list(value: unknown): unknown[] {
  ensure(Array.isArray(value), "bad_committee", "expected a list");
  return value;
}
