// Section 7: pre-confirmations.

import { toBase64 } from "#primitives";

import { decodeFile, encodeFile, type Hex, type Reader } from "./codec.js";
import type { Committee } from "./committee.js";
import { Committees, type Trusted } from "./epochs.js";
import { ensure } from "./error.js";
import {
  type CertifiedHeader,
  type ConfirmedHeader,
  checkCertifiedHeader,
  type Header,
  readConfirmedHeader,
} from "./header.js";
import { withJson } from "./json.js";
import { entryLeaf, type Path, proves } from "./merkle.js";
import type { Position } from "./position.js";
import { checkSlot, checkTransaction, readTransaction, type Transaction } from "./transaction.js";

/** How far log time may be ahead of a verifier's clock. */
const MAX_CLOCK_ERROR_MS = 300_000;

/** An id, and the proof of its slot in a batch or a round. Several formats hold one. */
export interface Inclusion {
  readonly id: Hex;
  readonly slot: number;
  readonly path: Path;
  readonly bytes: Uint8Array;
}

/** The committee's promise that a transaction will settle at `position`. */
export interface Preconfirmation {
  readonly id: Hex;
  readonly position: Position;
  /** The transaction, if the file has it. A `Client` accepts none without it from a member. */
  readonly transaction: Transaction | undefined;
  readonly certified: ConfirmedHeader;
  readonly inclusion: Inclusion;
  /** The whole `.lkpc` file. */
  readonly bytes: Uint8Array;
}

const AS_IN_THE_HTTP_API = {
  toJSON(this: Preconfirmation) {
    const { header, kind, signers } = this.certified;
    return {
      preconfirmation: toBase64(this.bytes),
      id: this.id,
      position: this.position,
      height: Number(header.height),
      log_time_ms: Number(header.logTimeMs),
      certificate: kind,
      signers,
    };
  },
};

export function readInclusion(reader: Reader): Inclusion {
  const start = reader.at;
  return { id: reader.id(), slot: reader.u32(), path: reader.path(), bytes: reader.since(start) };
}

export function checkInclusion({ id, slot, path }: Inclusion, count: number, root: Hex): void {
  const proved = proves(path, entryLeaf(id), BigInt(slot), BigInt(count), root);
  ensure(proved, "mismatch", "the transaction is not in the slot that is claimed");
}

/** The position that `inclusion` proves in the batch of `header`. */
export function provedPosition(header: Header, inclusion: Inclusion): Position {
  checkInclusion(inclusion, header.count, header.entriesRoot);
  return header.first.plus(inclusion.slot);
}

/** Requires that the transaction could get this slot at the header's log time. */
export function checkLifetime(committee: Committee, header: Header, { id, slot }: Inclusion): void {
  const leftMs = BigInt(`0x${id.slice(0, 16)}`) - header.logTimeMs;
  const live =
    leftMs <= committee.parameters.maxLifetimeMs && (leftMs >= 0 || slot < header.forced);
  ensure(live, "outside_lifetime", "the transaction cannot be sequenced at that log time");
}

/** A false header is certain to be exposed only once the settled log reaches its log time. */
export function checkClock({ header, voucher }: ConfirmedHeader, nowMs: number): void {
  const timely = (voucher?.later ?? header).logTimeMs <= nowMs + MAX_CLOCK_ERROR_MS;
  ensure(timely, "future_time", "its log time is over five minutes ahead of this machine's clock");
}

const [ABSENT, PRESENT] = [Uint8Array.of(0), Uint8Array.of(1)];

/** Assembles a pre-confirmation from parts that have been verified. */
export function preconfirmationOf(
  certified: ConfirmedHeader,
  inclusion: Inclusion,
  transaction: Transaction | undefined,
): Preconfirmation {
  const optional = transaction ? [PRESENT, transaction.bytes] : [ABSENT];
  const bytes = encodeFile("LKPC", certified.bytes, inclusion.bytes, ...optional);
  const position = certified.header.first.plus(inclusion.slot);
  return withJson(
    { id: inclusion.id, position, certified, inclusion, transaction, bytes },
    AS_IN_THE_HTTP_API,
  );
}

/** The same pre-confirmation under a verified final certificate, unless that is another header's. */
export function upgraded(
  { certified, inclusion, transaction }: Preconfirmation,
  final: CertifiedHeader,
): Preconfirmation | undefined {
  if (final.header.digest !== certified.header.digest) return undefined;
  return preconfirmationOf(final, inclusion, transaction);
}

/** Verifies nothing. */
export function decodePreconfirmation(file: Uint8Array): Preconfirmation {
  return decodeFile("LKPC", file, (reader) => {
    const certified = readConfirmedHeader(reader);
    const inclusion = readInclusion(reader);
    const transaction = reader.flag() ? readTransaction(reader) : undefined;
    const position = certified.header.first.plus(inclusion.slot);
    return withJson(
      { id: inclusion.id, position, certified, inclusion, transaction, bytes: reader.all },
      AS_IN_THE_HTTP_API,
    );
  });
}

/**
 * Verifies a pre-confirmation, with no network. One that is dated over five minutes after `nowMs`
 * is refused.
 *
 * Then compare its `id`, or its transaction's payload, with what you expect. A valid
 * pre-confirmation of some other transaction proves nothing of yours.
 */
export function verifyPreconfirmation(
  trusted: Trusted,
  bytes: Uint8Array,
  nowMs = Date.now(),
): Preconfirmation {
  const preconfirmation = decodePreconfirmation(bytes);
  const committee = Committees.from(trusted).of(preconfirmation.certified.header);
  checkCertifiedHeader(committee, preconfirmation.certified);
  checkAfterCertificate(committee, preconfirmation, nowMs);
  return preconfirmation;
}

/** The steps that come after the certified header has been verified. */
export function checkAfterCertificate(
  committee: Committee,
  { certified, inclusion, transaction }: Preconfirmation,
  nowMs: number,
): void {
  if (transaction) {
    ensure(transaction.id === inclusion.id, "mismatch", "the transaction is not the certified one");
    checkTransaction(committee, transaction);
  }
  provedPosition(certified.header, inclusion);
  checkLifetime(committee, certified.header, inclusion);
  if (transaction) checkSlot(transaction, inclusion.slot < certified.header.forced);
  checkClock(certified, nowMs);
}
