// Node and browsers use different libraries for BLS, which must give the same verdicts.

import assert from "node:assert/strict";
import { test } from "node:test";

import { bls12_381 } from "@noble/curves/bls12-381.js";

import * as inNode from "../dist/node/bls.js";
import * as inBrowsers from "../dist/proof/bls.js";
import { POP } from "../dist/proof/crypto.js";
import { vectors } from "./vectors.js";

const {
  G1,
  fields: { Fp, Fr },
} = bls12_381;
const [{ certifying_key: KEY, possession: PROOF }] = vectors.committees.of_4.members;

/** Other flags, other x, of which half are on the curve and outside the subgroup, and x above the modulus. */
function* variants(hex) {
  const [value, bits] = [BigInt(`0x${hex}`), BigInt(4 * hex.length)];
  const encode = (number) => number.toString(16).padStart(hex.length, "0");
  for (let flags = 1n; flags < 8n; flags++) {
    yield* [value ^ (flags << (bits - 3n)), flags << (bits - 3n)].map(encode);
  }
  for (let step = 1n; step <= 12n; step++) yield encode(value + step);
  yield* [0n, value + Fp.ORDER].map(encode);
}

/** The true proof, plus a point that the pairing does not see. */
function outsideTheSubgroup() {
  const point = G1.Point.fromAffine({ x: 4n, y: Fp.sqrt(68n) });
  const { x, y } = timesOrder(point).add(G1.Point.fromHex(PROOF)).toAffine();
  return (x | ((2n * y > Fp.ORDER ? 5n : 4n) << 381n)).toString(16);
}

/** The library's own multiplication assumes the subgroup. */
function timesOrder(point) {
  const step = (sum, bit) => (bit === "1" ? sum.double().add(point) : sum.double());
  return [...Fr.ORDER.toString(2)].reduce(step, G1.Point.ZERO);
}

for (const [name, { blsKey, blsHolds }] of Object.entries({ inNode, inBrowsers })) {
  test(`only the canonical form of a point in the subgroup passes (${name})`, () => {
    const holds = (signature) => blsHolds(POP, [{ key: blsKey(KEY), message: KEY, signature }]);
    assert.ok(holds(PROOF));
    assert.deepEqual([...variants(PROOF), outsideTheSubgroup()].filter(holds), []);
    const negated = bls12_381.G2.Point.fromHex(KEY).negate().toHex(true);
    assert.deepEqual(
      [...variants(KEY)].filter((it) => blsKey(it)),
      [negated],
    );
  });
}
