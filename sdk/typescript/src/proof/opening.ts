// Section 10: the opening that evidence against an early certificate may need.

import { concatBytes } from "@noble/hashes/utils.js";

import { fromHex } from "#primitives";

import { Reader, u32, u64 } from "./codec.js";
import type { Committee } from "./committee.js";
import { ed25519Holds, hash, tagged } from "./crypto.js";
import { ensure, ProofError } from "./error.js";
import {
  checkHeader,
  checkInHistory,
  closesEpoch,
  type Header,
  MAX_LOOKBACK,
  readHeader,
  setBits,
} from "./header.js";
import type { Path } from "./merkle.js";

/** Where a rival chain first went past the view of an early claim. */
export interface Opening {
  readonly header: Header;
  /** To the history root of the rival claim's own header. Empty if that is `header`. */
  readonly path: Path;
  readonly parent: Header | undefined;
  readonly checkpoint: Uint8Array;
}

export function readOpening(reader: Reader): Opening {
  return {
    header: readHeader(reader),
    path: reader.path(),
    parent: reader.flag() ? readHeader(reader) : undefined,
    checkpoint: reader.bytes(),
  };
}

export function encodeOpening({ header, path, parent, checkpoint }: Opening): Uint8Array {
  return concatBytes(
    header.bytes,
    Uint8Array.of(path.length),
    ...path,
    ...(parent ? [Uint8Array.of(1), parent.bytes] : [Uint8Array.of(0)]),
    u32(checkpoint.length),
    checkpoint,
  );
}

/** Requires that this is where the chain that ends with `rival` went past `view`. */
export function checkOpening(
  committee: Committee,
  { header, path, parent, checkpoint }: Opening,
  view: bigint,
  rival: Header,
): void {
  checkHeader(committee, header);
  if (parent && !closesEpoch(parent)) checkHeader(committee, parent);
  if (header.digest !== rival.digest || path.length > 0) {
    checkInHistory(header, path, rival.height - 1n, rival.historyRoot);
  }
  const opens =
    header.view > view &&
    rival.height - header.height <= MAX_LOOKBACK &&
    (parent ? header.parent === parent.digest && parent.view <= view : header.height === 1n) &&
    header.checkpoint === hash("checkpoint", checkpoint);
  ensure(opens, "mismatch", "the opening is not where the rival chain left that view");
}

/** A timeout certificate. */
export interface Tc {
  readonly signers: readonly number[];
  readonly timeouts: readonly Uint8Array[];
}

const TIMEOUT_BYTES = 88;

export function readTc(reader: Reader): Tc {
  const [signers, timeouts] = [setBits(reader.u128()), [] as Uint8Array[]];
  for (let left = reader.u32(); left > 0; left--) timeouts.push(reader.take(TIMEOUT_BYTES));
  return { signers, timeouts };
}

/** Whether `tc` is valid, and drops `early`. */
export function drops(committee: Committee, { signers, timeouts }: Tc, early: Header): boolean {
  const prefix = concatBytes(fromHex(committee.network), u64(committee.epoch));
  const hasGoodTimeout = (signer: number, index: number) => {
    const reader = new Reader(timeouts[index]!);
    const [view, highView, highHeight] = [reader.u64(), reader.u64(), reader.u64()];
    const statement = hash("timeout", concatBytes(prefix, reader.since(0)));
    const key = committee.members[signer]?.identityKey;
    return (
      view >= early.view &&
      (highView < early.view || (highView === early.view && highHeight < early.height)) &&
      key !== undefined &&
      ed25519Holds(key, tagged("member", fromHex(statement)), reader.take(64))
    );
  };
  const isQuorum = signers.length >= committee.quorum && timeouts.length === signers.length;
  return isQuorum && signers.every(hasGoodTimeout);
}

/** The signers of the checkpoint's TC, if it has a valid one that drops `early`. */
export function droppedBy(
  committee: Committee,
  { checkpoint }: Opening,
  early: Header,
): readonly number[] | undefined {
  const reader = new Reader(checkpoint);
  try {
    const tc = reader.flag() ? readTc(reader) : undefined;
    return tc && drops(committee, tc, early) ? tc.signers : undefined;
  } catch (error) {
    if (error instanceof ProofError) return undefined;
    throw error;
  }
}
