// Section 10: evidence.

import { decodeFile, encodeFile, type Hex, type Reader } from "./codec.js";
import type { Committee } from "./committee.js";
import { Committees, type Trusted } from "./epochs.js";
import { ensure } from "./error.js";
import {
  checkCertifiedHeader,
  type ConfirmedHeader,
  type Header,
  MAX_LOOKBACK,
  mayLeadTo,
  readConfirmedHeader,
} from "./header.js";
import { headerLeaf, type Path, proves } from "./merkle.js";
import {
  checkOpening,
  droppedBy,
  drops,
  encodeOpening,
  type Opening,
  readOpening,
  readTc,
  type Tc,
} from "./opening.js";
import { type Inclusion, provedPosition, readInclusion } from "./preconfirmation.js";

/** Something that a quorum signed. Every `Preconfirmation` and `Batch` is one. */
export interface Claim {
  readonly certified: ConfirmedHeader;
  readonly inclusion?: Inclusion;
}

export type Conflict =
  "two_transactions" | "two_positions" | "two_headers" | "broken_chain" | "dropped_header";

/** What the history of a claim's header has at a lower height. */
interface Ancestor {
  readonly digest: Hex;
  readonly path: Path;
}

/** What contradicts a claim. */
type Rival = { readonly claim: Claim; readonly ancestor?: Ancestor } | { readonly tc: Tc };

export interface Verdict {
  readonly conflict: Conflict;
  /**
   * At least f+1 faulty members. There are none if one claim is early, the other is of a later
   * view, and the evidence has no opening. Nor are there if it rests on a header so far below
   * the signed ones that their signers need not have seen it, or on claims of two epochs.
   */
  readonly culprits: readonly number[];
  /** The epoch whose members those numbers are. */
  readonly epoch: bigint;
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
    Uint8Array.of(0),
    ...fields(second),
    ...(opening ? [Uint8Array.of(1), encodeOpening(opening)] : [Uint8Array.of(0)]),
  );
}

export function verifyEvidence(trusted: Trusted, bytes: Uint8Array): Verdict {
  const [first, other, opening] = decodeFile(
    "LKEV",
    bytes,
    (reader) =>
      [
        readClaim(reader),
        readRival(reader),
        reader.flag() ? readOpening(reader) : undefined,
      ] as const,
  );
  const known = Committees.from(trusted);
  const committee = known.nearest(first.certified.header.epoch);
  const spansEpochs =
    "claim" in other &&
    !other.ancestor &&
    !opening &&
    other.claim.certified.header.epoch !== first.certified.header.epoch &&
    first.inclusion !== undefined &&
    first.inclusion.id === other.claim.inclusion?.id &&
    !first.certified.header.first
      .plus(first.inclusion.slot)
      .equals(other.claim.certified.header.first.plus(other.claim.inclusion.slot));
  for (const { certified, inclusion } of "claim" in other ? [first, other.claim] : [first]) {
    const signers = spansEpochs ? known.nearest(certified.header.epoch) : committee;
    checkCertifiedHeader(signers, certified);
    if (inclusion) provedPosition(certified.header, inclusion);
  }
  // Retired keys could have forged the older claim.
  if (spansEpochs) return { conflict: "two_positions", culprits: [], epoch: committee.epoch };
  if ("tc" in other) {
    const { kind, header, signers } = first.certified;
    const isDropped = kind === "early" && drops(committee, other.tc, header);
    ensure(isDropped, "no_conflict", "the TC drops no early certificate");
    ensure(!opening, "mismatch", "a TC needs no opening");
    const culprits = signers.filter((member) => other.tc.signers.includes(member));
    return { conflict: "dropped_header", culprits, epoch: committee.epoch };
  }
  const { claim: second, ancestor } = other;
  if (ancestor) checkAncestor(ancestor, first.certified.header.height, second.certified.header);
  const found = conflictOf(first, second, ancestor);
  ensure(found !== undefined, "no_conflict", "both claims may be true");
  const firstIsEarly = headersOf(second).some((header) => mayBeAbandoned(first, header));
  const [{ certified: early }, { certified: rival }] = firstIsEarly
    ? [first, second]
    : [second, first];
  // Even a signer that has not seen that height has only one history tree.
  const isFork =
    !opening &&
    early.header.height === rival.header.height &&
    early.header.digest !== rival.header.digest;
  const answerable =
    isFork || isWithinLookback(committee, [early, rival], opening) ? rival.signers : [];
  let against = found.needsOpening ? [] : answerable;
  if (opening) {
    ensure(found.needsOpening, "mismatch", "the claims need no opening");
    checkOpening(committee, opening, early.header.view, rival.header);
    against = droppedBy(committee, opening, early.header) ?? answerable;
  }
  const culprits = early.signers.filter((member) => against.includes(member));
  return { conflict: found.conflict, culprits, epoch: committee.epoch };
}

/** Whether those who signed both claims must have seen all the headers that are shown. */
function isWithinLookback(
  committee: Committee,
  claims: readonly ConfirmedHeader[],
  opening?: Opening,
): boolean {
  const keepsHistory = BigInt(committee.parameters.maxLifetimeMs) >= MAX_LOOKBACK * 1000n;
  const lookback = keepsHistory ? MAX_LOOKBACK : 0n;
  const shown = [...claims, ...(opening ? [opening] : [])].map(({ header }) => header.height);
  const signed = claims.map(({ header, voucher }) => (voucher?.later ?? header).height);
  return shown.every((low) => signed.some((height) => height - low <= lookback));
}

function readClaim(reader: Reader): Claim {
  return {
    certified: readConfirmedHeader(reader),
    inclusion: reader.flag() ? readInclusion(reader) : undefined,
  };
}

function readRival(reader: Reader): Rival {
  const kind = reader.u8();
  ensure(kind <= 2, "malformed", "an unknown kind of rival");
  if (kind === 2) return { tc: readTc(reader) };
  const claim = readClaim(reader);
  return kind === 1
    ? { claim, ancestor: { digest: reader.hex(32), path: reader.path() } }
    : { claim };
}

function checkAncestor({ digest, path }: Ancestor, height: bigint, later: Header): void {
  const proved = proves(
    path,
    headerLeaf(digest),
    height - 1n,
    later.height - 1n,
    later.historyRoot,
  );
  ensure(proved, "mismatch", "the ancestor is not in that history");
}

/** The first conflict that needs no opening, or else the first. */
function conflictOf(first: Claim, second: Claim, ancestor?: Ancestor) {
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
  if (ancestor && ancestor.digest !== first.certified.header.digest) {
    add("two_headers", first.certified.header, second.certified.header);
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
