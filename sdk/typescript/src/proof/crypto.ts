// Section 2: hashes and signatures.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import type { Hex } from "./codec.js";

type Kind = "id" | "tx" | "header" | "signatures" | "carry" | "round" | "receipt" | "committee";

const tags = new Map<Kind, Uint8Array>();

export function tagged(kind: Kind, message: Uint8Array): Uint8Array {
  let tag = tags.get(kind);
  if (!tag) {
    const name = utf8ToBytes(`larkspur/${kind}/v1`);
    tags.set(kind, (tag = Uint8Array.of(name.length, ...name)));
  }
  return concatBytes(tag, message);
}

export function hash(kind: Kind, message: Uint8Array): Hex {
  return bytesToHex(sha256(tagged(kind, message)));
}

export function ed25519Holds(key: Hex, message: Uint8Array, signature: Uint8Array): boolean {
  return ed25519.verify(signature, message, hexToBytes(key), { zip215: true });
}

export type BlsKey = typeof bls12_381.G2.Point.BASE;

export const SIG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const POP = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

export function blsKey(hex: Hex): BlsKey | undefined {
  return point(() => bls12_381.G2.Point.fromHex(hex), hex);
}

export function blsHolds(key: BlsKey, dst: string, message: Hex, signature: Hex): boolean {
  const signed = point(() => bls12_381.G1.Point.fromHex(signature), signature);
  if (!signed || key.is0()) return false;
  const scheme = bls12_381.shortSignatures;
  return scheme.verify(signed, scheme.hash(hexToBytes(message), dst), key);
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
