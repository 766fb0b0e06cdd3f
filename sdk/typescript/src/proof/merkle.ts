// Section 5: Merkle trees.

import { fromHex, sha256, toHex } from "#primitives";

import { type Hex, ZERO } from "./codec.js";

export type Path = readonly Uint8Array[];

export const entryLeaf = (id: Hex): Uint8Array => sha256(fromHex(`00${id}`));
export const voidLeaf = (id: Hex): Uint8Array => sha256(fromHex(`02${id}`));
export const headerLeaf = (digest: Hex): Uint8Array => sha256(fromHex(`03${digest}`));

const NODE_PREFIX = Uint8Array.of(1);

export function node(left: Uint8Array, right: Uint8Array): Uint8Array {
  return sha256(NODE_PREFIX, left, right);
}

export function root(leaves: readonly Uint8Array[]): Hex {
  if (leaves.length <= 1) return leaves[0] ? toHex(leaves[0]) : ZERO;
  return root(levelAbove(leaves));
}

export function pathOf(leaves: readonly Uint8Array[], index: number): Path {
  if (leaves.length <= 1) return [];
  const [sibling, above] = [leaves[index ^ 1], pathOf(levelAbove(leaves), index >> 1)];
  return sibling ? [sibling, ...above] : above;
}

function levelAbove(leaves: readonly Uint8Array[]): Uint8Array[] {
  const above = [];
  for (let index = 0; index < leaves.length; index += 2) {
    const [left, right] = [leaves[index]!, leaves[index + 1]];
    above.push(right ? node(left, right) : left);
  }
  return above;
}

/** Whether `leaf` is at `index` among the `count` leaves under `root`. */
export function proves(
  path: Path,
  leaf: Uint8Array,
  index: bigint,
  count: bigint,
  root: Hex,
): boolean {
  if (index >= count) return false;
  let hash = leaf;
  let used = 0;
  for (; count > 1n; index /= 2n, count = (count + 1n) / 2n) {
    const onTheRight = index % 2n === 1n;
    if (!onTheRight && index + 1n === count) continue;
    const sibling = path[used++];
    if (!sibling) return false;
    hash = onTheRight ? node(sibling, hash) : node(hash, sibling);
  }
  return used === path.length && toHex(hash) === root;
}
