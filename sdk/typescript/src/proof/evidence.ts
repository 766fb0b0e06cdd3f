// Section 10: evidence.

import { decodeFile, encodeFile, type Reader } from "./codec.js";
import type { Committee } from "./committee.js";
import { ensure } from "./error.js";
import {
  checkCertifiedHeader,
  type ConfirmedHeader,
  type Header,
  mayLeadTo,
  readConfirmedHeader,
} from "./header.js";
import { checkOpening, droppedBy, encodeOpening, type Opening, readOpening } from "./opening.js";
import { type Inclusion, provedPosition, readInclusion } from "./preconfirmation.js";

/** Something that a quorum signed. Every `Preconfirmation` and `Batch` is one. */
export interface Claim {
  readonly certified: ConfirmedHeader;
  readonly inclusion?: Inclusion;
}

export type Conflict = "two_transactions" | "two_positions" | "two_headers" | "broken_chain";

export interface Verdict {
  readonly conflict: Conflict;
  /**
   * At least f+1 faulty members. There are none if one claim is early, the other is of a later
   * view, and the evidence has no opening.
   */
  readonly culprits: readonly number[];
}

/** An `.lkev` file, if two verified claims cannot both be true. */
export function findEvidence(
  first: Claim,
  second: Claim,
  opening?: Opening,
): Uint8Array | undefined {
  if (!conflictOf(first, second)) return undefined;
  const fields = ({ certified, inclusion }: Claim) =>
    inclusion
      ? [certified.bytes, Uint8Array.of(1), inclusion.bytes]
      : [certified.bytes, Uint8Array.of(0)];
  return encodeFile(
    "LKEV",
    ...fields(first),
    ...fields(second),
    ...(opening ? [Uint8Array.of(1), encodeOpening(opening)] : [Uint8Array.of(0)]),
  );
}

export function verifyEvidence(committee: Committee, bytes: Uint8Array): Verdict {
  const [first, second, opening] = decodeFile(
    "LKEV",
    bytes,
    (reader) =>
      [
        readClaim(reader),
        readClaim(reader),
        reader.flag() ? readOpening(reader) : undefined,
      ] as const,
  );
  for (const { certified, inclusion } of [first, second]) {
    checkCertifiedHeader(committee, certified);
    if (inclusion) provedPosition(certified.header, inclusion);
  }
  const found = conflictOf(first, second);
  ensure(found !== undefined, "no_conflict", "both claims may be true");
  const firstIsEarly = headersOf(second).some((header) => mayBeAbandoned(first, header));
  const [{ certified: early }, { certified: rival }] = firstIsEarly
    ? [first, second]
    : [second, first];
  let against = found.needsOpening ? [] : rival.signers;
  if (opening) {
    ensure(found.needsOpening, "mismatch", "the claims need no opening");
    checkOpening(committee, opening, early.header.view, rival.header);
    against = droppedBy(committee, opening, early.header) ?? rival.signers;
  }
  const culprits = early.signers.filter((member) => against.includes(member));
  return { conflict: found.conflict, culprits };
}

function readClaim(reader: Reader): Claim {
  return {
    certified: readConfirmedHeader(reader),
    inclusion: reader.flag() ? readInclusion(reader) : undefined,
  };
}

/** The first conflict that needs no opening, or else the first. */
function conflictOf(first: Claim, second: Claim) {
  const found: { conflict: Conflict; needsOpening: boolean }[] = [];
  const add = (conflict: Conflict, x: Header, y: Header) =>
    found.push({ conflict, needsOpening: mayBeAbandoned(first, y) || mayBeAbandoned(second, x) });
  if (first.inclusion && second.inclusion) {
    const [x, y] = [first.certified.header, second.certified.header];
    const sameId = first.inclusion.id === second.inclusion.id;
    const samePosition = x.first
      .plus(first.inclusion.slot)
      .equals(y.first.plus(second.inclusion.slot));
    if (samePosition && !sameId) add("two_transactions", x, y);
    if (sameId && !samePosition) add("two_positions", x, y);
  }
  for (const x of headersOf(first)) {
    for (const y of headersOf(second)) {
      if (x.height === y.height) {
        if (x.digest !== y.digest) add("two_headers", x, y);
      } else if (!(x.height < y.height ? mayLeadTo(x, y) : mayLeadTo(y, x))) {
        add("broken_chain", x, y);
      }
    }
  }
  return found.find(({ needsOpening }) => !needsOpening) ?? found.at(0);
}

/** An honest member may abandon an early share for a chain of a later view. */
export function mayBeAbandoned({ certified: { kind, header } }: Claim, rival: Header): boolean {
  return kind === "early" && header.view < rival.view;
}

function headersOf({ certified: { header, voucher } }: Claim): Header[] {
  return voucher ? [header, voucher.later] : [header];
}
