// BLS signatures in plain JavaScript, for browsers. ../node/bls.ts gives the same results faster.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hexToBytes } from "@noble/hashes/utils.js";

export type BlsKey = typeof bls12_381.G2.Point.BASE;

/** The message and the signature are in hexadecimal. */
export interface Signed<Key> {
  readonly key: Key;
  readonly message: string;
  readonly signature: string;
}

/** The key, if `hex` is the canonical form of a finite point in the subgroup. */
export function blsKey(hex: string): BlsKey | undefined {
  return point(() => bls12_381.G2.Point.fromHex(hex), hex);
}

export function blsSum(keys: readonly BlsKey[]): BlsKey {
  return keys.reduce((sum, key) => sum.add(key));
}

/** Whether e(signature, g2) = e(H(message), key) for each. */
export function blsHolds(dst: string, all: readonly Signed<BlsKey>[]): boolean {
  const scheme = bls12_381.shortSignatures;
  return all.every(({ key, message, signature }) => {
    const signed = point(() => bls12_381.G1.Point.fromHex(signature), signature);
    return (
      !!signed && !key.is0() && scheme.verify(signed, scheme.hash(hexToBytes(message), dst), key)
    );
  });
}

/** The library checks the curve and the subgroup. Encoding again shows that `hex` was canonical. */
function point<P extends { is0(): boolean; toHex(compressed: true): string }>(
  parse: () => P,
  hex: string,
): P | undefined {
  try {
    const point = parse();
    return !point.is0() && point.toHex(true) === hex ? point : undefined;
  } catch {
    return undefined;
  }
}
