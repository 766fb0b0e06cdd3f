// Section 2: hashes and signatures.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { blsVerify, ed25519Verify, fromHex, type G2Point, sha256, toHex } from "#primitives";

import type { Hex } from "./codec.js";

type Kind =
  | "id"
  | "tx"
  | "header"
  | "signatures"
  | "signatures/v3"
  | "bundle-signatures"
  | "forced-signature"
  | "checkpoint"
  | "early"
  | "timeout"
  | "member"
  | "round"
  | "receipt"
  | "absence"
  | "committee"
  | "committee/v3"
  | "committee-details";

const TAG_VERSIONS: Partial<Record<Kind, number>> = {
  committee: 2,
  header: 2,
  round: 2,
  signatures: 2,
};
const tags = new Map<Kind, Uint8Array>();

function tagOf(kind: Kind): Uint8Array {
  let tag = tags.get(kind);
  if (!tag) {
    const version = kind.includes("/") ? "" : `/v${TAG_VERSIONS[kind] ?? 1}`;
    const name = utf8ToBytes(`larkspur/${kind}${version}`);
    tags.set(kind, (tag = Uint8Array.of(name.length, ...name)));
  }
  return tag;
}

export function tagged(kind: Kind, message: Uint8Array): Uint8Array {
  return concatBytes(tagOf(kind), message);
}

export function hash(kind: Kind, message: Uint8Array): Hex {
  return toHex(sha256(tagOf(kind), message));
}

export function ed25519Holds(key: Hex, message: Uint8Array, signature: Uint8Array): boolean {
  return ed25519Verify(fromHex(key), message, signature);
}

export type BlsKey = G2Point;

export const SIG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const POP = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

export function blsKey(hex: Hex): BlsKey | undefined {
  return point(() => bls12_381.G2.Point.fromHex(hex), hex);
}

export function blsHolds(key: BlsKey, dst: string, message: Hex, signature: Hex): boolean {
  const signed = point(() => bls12_381.G1.Point.fromHex(signature), signature);
  if (!signed || key.is0()) return false;
  return blsVerify(key, dst, fromHex(message), signed);
}

/** The library checks the curve and the subgroup. Encoding again shows that `hex` was canonical. */
function point<P extends { is0(): boolean; toHex(compressed: true): Hex }>(
  parse: () => P,
  hex: Hex,
): P | undefined {
  try {
    const point = parse();
    return !point.is0() && point.toHex(true) === hex ? point : undefined;
  } catch {
    return undefined;
  }
}
