// Section 8: batches.

import { decode, type Reader } from "./codec.js";
import { hash } from "./crypto.js";
import { Committees, type Trusted } from "./epochs.js";
import { ensure } from "./error.js";
import {
  type CertifiedHeader,
  checkCertifiedHeader,
  checkCheckpointSize,
  readCertifiedHeader,
} from "./header.js";
import { entryLeaf, root, voidLeaf } from "./merkle.js";
import type { Position } from "./position.js";
import type { Preconfirmation } from "./preconfirmation.js";
import { readParts, signaturesHash } from "./signatures.js";
import { readTransaction, type Transaction } from "./transaction.js";

const VERSION = 3;
const MAX_BATCH_BYTES = 16 << 20;

export interface Entry {
  readonly position: Position;
  readonly transaction: Transaction;
  /** Only a feed of chosen senders has it. */
  readonly preconfirmation?: Preconfirmation;
}

export interface Batch {
  readonly certified: CertifiedHeader;
  /** Only members, evidence and closing proofs read it. */
  readonly checkpoint: Uint8Array;
  /** In order, and without the void slots. */
  readonly entries: readonly Entry[];
}

/** All that comes before the transactions. */
export function readBatchFront(reader: Reader) {
  ensure(reader.left <= MAX_BATCH_BYTES, "malformed", "the batch is too long");
  const certified = readCertifiedHeader(reader);
  // A body of version 2 has no version, and begins with the top byte of a small length.
  const hasParts = reader.all[reader.at] !== 0;
  if (hasParts) reader.version(VERSION);
  const checkpoint = reader.bytes();
  checkCheckpointSize(certified.header, checkpoint);
  const { count, forced } = certified.header;
  const voids = readVoids(reader, forced);
  const parts = hasParts ? readParts(reader, count - forced) : undefined;
  return { certified, checkpoint, voids, parts };
}

/** Checks the data against the header, but not yet the certificate. */
export function readBatch(reader: Reader): Batch {
  const { certified, checkpoint, voids, parts } = readBatchFront(reader);
  const { header } = certified;
  const slots = reader.repeat(header.count, readTransaction);

  const leaves = slots.map(({ id }, slot) => (voids.has(slot) ? voidLeaf(id) : entryLeaf(id)));
  const committed =
    root(leaves) === header.entriesRoot &&
    signaturesHash(slots, header.forced, parts) === header.signatures &&
    hash("checkpoint", checkpoint) === header.checkpoint;
  ensure(committed, "mismatch", "the batch is not what its header commits to");

  const entries = slots.map((transaction, slot) => ({
    position: header.first.plus(slot),
    transaction,
  }));
  return { certified, checkpoint, entries: entries.filter((_, slot) => !voids.has(slot)) };
}

function readVoids(reader: Reader, forced: number): Set<number> {
  const voids = reader.repeat(reader.u32(), () => reader.u32());
  const inOrder = voids.every((slot, index) => slot < (voids[index + 1] ?? forced));
  ensure(inOrder, "malformed", "the void slots are out of order, or not forced");
  return new Set(voids);
}

export function verifyBatch(trusted: Trusted, bytes: Uint8Array): Batch {
  const batch = decode(bytes, readBatch);
  checkCertifiedHeader(Committees.from(trusted).of(batch.certified.header), batch.certified);
  return batch;
}
