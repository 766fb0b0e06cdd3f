// The functions of ../proof/bls.ts, from mcl's WebAssembly.

import { randomBytes } from "node:crypto";
import { createRequire } from "node:module";
import { dirname } from "node:path";

import { hash_to_field } from "@noble/curves/abstract/hash-to-curve.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import type * as Mcl from "mcl-wasm";

import type { Signed } from "../proof/bls.js";

const mcl = privateCopy();
await mcl.init(mcl.BLS12_381);
mcl.setMapToMode(mcl.IRTF);
mcl.setETHserialization(true);
mcl.verifyOrderG1(true);
mcl.verifyOrderG2(true);

const GENERATOR = new mcl.G2();
const { x, y } = bls12_381.G2.Point.BASE.toAffine();
GENERATOR.setStr(`1 ${x.c0} ${x.c1} ${y.c0} ${y.c1}`, 10);

export type BlsKey = Mcl.G2;

export function blsKey(hex: string): BlsKey | undefined {
  return point(mcl.deserializeHexStrToG2, hex);
}

export function blsSum(keys: readonly BlsKey[]): BlsKey {
  return keys.reduce((sum, key) => mcl.add(sum, key));
}

/**
 * Checks one product of all the equations. Each but the first has a secret weight of 128 bits, so
 * that two bad signatures cannot cancel out.
 */
export function blsHolds(dst: string, all: readonly Signed<BlsKey>[]): boolean {
  const signatures = all.map(({ signature }) => point(mcl.deserializeHexStrToG1, signature));
  if (!signatures.every((it) => it !== undefined) || all.some(({ key }) => key.isZero()))
    return false;
  const weights = all.map((_, index) => {
    const weight = new mcl.Fr();
    weight.setLittleEndian(index === 0 ? Uint8Array.of(1) : randomBytes(16));
    return weight;
  });
  const pairs = all.map(({ key, message }, index) =>
    mcl.millerLoop(mcl.mul(hashToG1(dst, message), weights[index]!), key),
  );
  pairs.push(mcl.millerLoop(mcl.neg(mcl.mulVec(signatures, weights)), GENERATOR));
  return mcl.finalExp(pairs.reduce((product, pair) => mcl.mul(product, pair))).isOne();
}

/** RFC 9380. mcl's own function has a fixed tag, and its map already clears the cofactor. */
function hashToG1(dst: string, message: string): Mcl.G1 {
  const options = { ...bls12_381.G1.defaults, DST: dst };
  const [first, second] = hash_to_field(Buffer.from(message, "hex"), 2, options).map(([value]) => {
    const element = new mcl.Fp();
    element.setStr(value!.toString(16), 16);
    return element.mapToG1();
  });
  return mcl.add(first!, second!);
}

/** The library checks the curve and the subgroup. Encoding again shows that `hex` was canonical. */
function point<P extends Mcl.G1 | Mcl.G2>(parse: (hex: string) => P, hex: string): P | undefined {
  try {
    const point = parse(hex);
    return !point.isZero() && point.serializeToHexStr() === hex ? point : undefined;
  } catch {
    return undefined;
  }
}

/** mcl keeps its curve and its checks in global state, which the program's own use of it could change. */
function privateCopy(): typeof Mcl {
  const require = createRequire(import.meta.url);
  const home = dirname(require.resolve("mcl-wasm"));
  const evict = () => {
    const modules = Object.entries(require.cache).filter(([path]) => path.startsWith(home));
    for (const [path] of modules) delete require.cache[path];
    return Object.fromEntries(modules);
  };
  const shared = evict();
  const copy = require("mcl-wasm");
  evict();
  Object.assign(require.cache, shared);
  return copy;
}
