// The work that is too slow for an event loop. In Node it runs in worker threads.

import { concatBytes } from "@noble/hashes/utils.js";

import { ed25519Signer } from "#primitives";

import { readBatch } from "./proof/batch.js";
import { decode, Reader } from "./proof/codec.js";
import type { Committee } from "./proof/committee.js";
import { checkExcerpt, readExcerpt } from "./proof/excerpt.js";
import { checkCertifiedHeader, type ConfirmedHeader, readConfirmedHeader } from "./proof/header.js";
import {
  checkAfterCertificate,
  checkClock,
  checkLifetime,
  type Inclusion,
  provedPosition,
  readInclusion,
  decodePreconfirmation,
} from "./proof/preconfirmation.js";
import { verifyTransaction } from "./proof/transaction.js";

/** Entries of one batch, as the `Submit` stream confirms them: a certified header, then inclusions. */
export interface Group {
  readonly certified: ConfirmedHeader;
  readonly inclusions: readonly Inclusion[];
}

export function readGroup(reader: Reader): Group {
  const certified = readConfirmedHeader(reader);
  const inclusions = [];
  while (reader.left > 0) inclusions.push(readInclusion(reader));
  return { certified, inclusions };
}

/**
 * All but `sign` throw a `ProofError` unless the bytes verify. Only `certifiedHeader` checks a
 * certificate: the caller does that once, and not once in each thread.
 */
export const TASKS = {
  transaction: (committee, bytes) => void verifyTransaction(committee, bytes),
  certifiedHeader: (committee, bytes) =>
    checkCertifiedHeader(committee, decode(bytes, readConfirmedHeader)),
  preconfirmation: (committee, bytes) =>
    void checkAfterCertificate(committee, decodePreconfirmation(bytes), Date.now()),
  batch: (_, bytes) => void decode(bytes, readBatch),
  excerpt: (committee, bytes) => checkExcerpt(committee, decode(bytes, readExcerpt)),
  group: (committee, bytes) => {
    const { certified, inclusions } = decode(bytes, readGroup);
    for (const inclusion of inclusions) {
      provedPosition(certified.header, inclusion);
      checkLifetime(committee, certified.header, inclusion);
    }
    checkClock(certified, Date.now());
  },
  /** From a seed and then messages, to their signatures. */
  sign: (_, bytes) => {
    const reader = new Reader(bytes);
    const [signer, signatures] = [ed25519Signer(reader.take(32)), [] as Uint8Array[]];
    while (reader.left > 0) signatures.push(signer.sign(reader.take(reader.u8())));
    return concatBytes(...signatures);
  },
} satisfies Record<string, (committee: Committee, bytes: Uint8Array) => Uint8Array | void>;

export type Task = keyof typeof TASKS;

/**
 * Runs a task for its own committee, or for a `later` one. The bytes must not change until the
 * promise settles.
 */
export type Runner = (
  task: Task,
  bytes: Uint8Array,
  later?: Committee,
) => Promise<Uint8Array | void>;
