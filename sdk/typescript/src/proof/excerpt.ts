// Some entries of a batch, with one Merkle proof for them all: docs/spec/excerpts.md.

import { concatBytes } from "@noble/hashes/utils.js";

import { fromHex, toHex } from "#primitives";

import type { Batch } from "./batch.js";
import { type Reader, u32 } from "./codec.js";
import type { Committee } from "./committee.js";
import { ensure } from "./error.js";
import { type Header, readCertifiedHeader } from "./header.js";
import { entryLeaf, node } from "./merkle.js";
import { checkLifetime, preconfirmationOf } from "./preconfirmation.js";
import { checkSlot, checkTransaction, readTransaction, type Transaction } from "./transaction.js";

interface Leaf {
  readonly slot: number;
  readonly transaction: Transaction;
  readonly path: Uint8Array[];
}

/** Checks the entries against the header, but not yet the certificate or the senders' signatures. */
export function readExcerpt(reader: Reader): Batch {
  const certified = readCertifiedHeader(reader);
  const leaves = reader.repeat(reader.u32(), (): Leaf => ({
    slot: reader.u32(),
    transaction: readTransaction(reader),
    path: [],
  }));
  const inOrder = leaves.every(
    ({ slot }, at) => slot < (leaves[at + 1]?.slot ?? certified.header.count),
  );
  ensure(inOrder, "malformed", "the entries are out of order, or beyond the batch");
  readPaths(reader, certified.header, leaves);
  const entries = leaves.map(({ slot, transaction, path }) => {
    const { id } = transaction;
    const bytes = concatBytes(fromHex(id), u32(slot), Uint8Array.of(path.length), ...path);
    const preconfirmation = preconfirmationOf(certified, { id, slot, path, bytes }, transaction);
    return { position: preconfirmation.position, transaction, preconfirmation };
  });
  return { certified, checkpoint: new Uint8Array(), entries };
}

/** What is left to make each entry a valid pre-confirmation, but for the certificate. */
export function checkExcerpt(
  committee: Committee,
  { certified: { header }, entries }: Batch,
): void {
  for (const { transaction, preconfirmation } of entries) {
    const { inclusion } = preconfirmation!;
    checkTransaction(committee, transaction);
    checkLifetime(committee, header, inclusion);
    checkSlot(transaction, inclusion.slot < header.forced);
  }
}

/** Climbs to the root a level at a time, and gives each leaf its siblings. */
function readPaths(reader: Reader, header: Header, leaves: readonly Leaf[]): void {
  let level = leaves.map((leaf) => ({
    index: leaf.slot,
    hash: entryLeaf(leaf.transaction.id),
    below: [leaf],
  }));
  for (let count = header.count; count > 1; count = Math.ceil(count / 2)) {
    const above = [];
    for (let at = 0; at < level.length; at++) {
      let { index, hash, below } = level[at]!;
      const isLeft = index % 2 === 0;
      if (!isLeft || index + 1 < count) {
        const right = isLeft && level[at + 1]?.index === index + 1 ? level[++at] : undefined;
        const sibling = right?.hash ?? reader.take(32);
        for (const { path } of below) path.push(sibling);
        for (const { path } of right?.below ?? []) path.push(hash);
        hash = isLeft ? node(hash, sibling) : node(sibling, hash);
        below = right ? below.concat(right.below) : below;
      }
      above.push({ index: index >>> 1, hash, below });
    }
    level = above;
  }
  const isProved = level.every(({ hash }) => toHex(hash) === header.entriesRoot);
  ensure(isProved, "mismatch", "the entries are not in the slots that are claimed");
}
