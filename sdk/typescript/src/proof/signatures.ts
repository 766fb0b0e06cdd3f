// Section 8: the hash of a batch's or a round's signatures.

import { concatBytes } from "@noble/hashes/utils.js";

import { fromHex } from "#primitives";

import { type Hex, type Reader, u32, ZERO } from "./codec.js";
import { hash } from "./crypto.js";
import { ensure } from "./error.js";
import type { Transaction } from "./transaction.js";

const MAX_PARTS = 16_384;
const MAX_PART_COUNT = 1024;

/** Which transactions of one bundle have slots, and the signatures of the others. */
export interface Part {
  readonly count: number;
  readonly kept: Uint8Array;
  readonly slots: number;
  readonly dropped: Uint8Array;
}

function isSet(bits: Uint8Array, index: number): boolean {
  return (bits[index >> 3]! & (0x80 >> (index & 7))) !== 0;
}

function readPart(reader: Reader): Part {
  const count = reader.u32();
  ensure(count <= MAX_PART_COUNT, "malformed", "a part has too many transactions");
  const kept = reader.take((count + 7) >> 3);
  let slots = 0;
  for (let index = 0; index < 8 * kept.length; index++) {
    if (!isSet(kept, index)) continue;
    ensure(index < count, "malformed", "a part keeps more than it has");
    slots++;
  }
  ensure(slots > 0, "malformed", "a part keeps nothing");
  return { count, kept, slots, dropped: reader.take(64 * (count - slots)) };
}

/** `slots` is the number of the batch's slots that are not forced. */
export function readParts(reader: Reader, slots: number): Part[] {
  const count = reader.u32();
  ensure(count <= MAX_PARTS, "malformed", "the batch has too many parts");
  const parts = reader.repeat(count, readPart);
  const kept = parts.reduce((sum, part) => sum + part.slots, 0);
  ensure(kept === slots, "malformed", "the parts do not account for the batch's slots");
  return parts;
}

/** As `concatBytes`, for more pieces than a call may have arguments. */
function join(pieces: readonly Uint8Array[]): Uint8Array {
  const joined = new Uint8Array(pieces.reduce((sum, piece) => sum + piece.length, 0));
  let at = 0;
  for (const piece of pieces) {
    joined.set(piece, at);
    at += piece.length;
  }
  return joined;
}

/** What a header or a round holds for its signatures. Only a batch of version 3 has `parts`. */
export function signaturesHash(
  slots: readonly Transaction[],
  forced: number,
  parts?: readonly Part[],
): Hex {
  let running = fromHex(ZERO);
  for (const { signature } of slots.slice(0, forced)) {
    running = fromHex(hash("forced-signature", concatBytes(running, signature)));
  }
  const others = slots.slice(forced).map(({ signature }) => signature);
  if (!parts) return hash("signatures", join([running, ...others]));

  const message = [running];
  let slot = 0;
  for (const { count, kept, dropped } of parts) {
    let at = 0;
    const signatures = Array.from({ length: count }, (_, index) =>
      isSet(kept, index) ? others[slot++]! : dropped.subarray(at, (at += 64)),
    );
    message.push(u32(count), kept, fromHex(hash("bundle-signatures", join(signatures))));
  }
  return hash("signatures/v3", join(message));
}
