// Section 6: headers and certificates.

import { fromHex } from "#primitives";

import { type Hex, type Reader, ZERO } from "./codec.js";
import { type Committee, MAX_BLS_SUCCESSOR_BYTES, MAX_ML_DSA_MEMBERS } from "./committee.js";
import { hash, ML_DSA_SIGNATURE_BYTES } from "./crypto.js";
import { ensure, ProofError } from "./error.js";
import { withJson } from "./json.js";
import { headerLeaf, type Path, proves } from "./merkle.js";
import { MAX_U64, Position } from "./position.js";

/** No batch has more slots: that many empty transactions fill the 16 MiB of its encoding. */
const MAX_SLOTS = 133_152n;
const [MAX_CHECKPOINT_BYTES, MAX_CLOSING_CHECKPOINT_BYTES] = [32 << 10, 128 << 10];
/** For a closing header's checkpoint that ends with a file that is too long to have BLS keys. */
const MAX_LONG_CHECKPOINT_BYTES = 320 << 10;

/** What the members sign for one batch. */
export interface Header {
  readonly network: Hex;
  readonly epoch: bigint;
  readonly view: bigint;
  readonly height: bigint;
  readonly logTimeMs: bigint;
  /** The position of the first slot, or where it would be in an empty batch. */
  readonly first: Position;
  readonly count: number;
  /** How many slots, at the front, the ledger forced. */
  readonly forced: number;
  /** How many slots all earlier batches have. */
  readonly firstIndex: bigint;
  readonly parent: Hex;
  readonly entriesRoot: Hex;
  readonly signatures: Hex;
  readonly historyRoot: Hex;
  readonly inbox: Hex;
  readonly checkpoint: Hex;
  readonly openedBy: Hex;
  readonly next: Hex;
  readonly digest: Hex;
  readonly bytes: Uint8Array;
}

/**
 * With at most f faulty members, both kinds fix a position for ever. An early certificate comes
 * sooner. If it is false, naming the culprits may take one batch of the rival chain.
 */
export type CertificateKind = "early" | "final";

/** A header with a certificate of either kind. */
export interface ConfirmedHeader {
  readonly header: Header;
  readonly kind: CertificateKind;
  /** If present, the members signed this later header, whose history holds `header`. */
  readonly voucher: { readonly later: Header; readonly path: Path } | undefined;
  /** Members' numbers, rising. */
  readonly signers: readonly number[];
  /** The sum of their BLS signatures, or each one's signature of ML-DSA-65. */
  readonly signature: Hex;
  readonly bytes: Uint8Array;
}

/** A header with a final certificate. The log and the ledger have no others. */
export interface CertifiedHeader extends ConfirmedHeader {
  readonly kind: "final";
}

/** A header's signers answer for this many headers before it. */
export const MAX_LOOKBACK = 256n;

/** The byte after a header, which is 0 for a final certificate with no voucher. */
const [VOUCHED, EARLY] = [1, 2];
/** Added to that byte if the certificate is of ML-DSA-65. */
const ML_DSA = 0x30;

export function readHeader(reader: Reader): Header {
  const start = reader.at;
  reader.version(2);
  return withJson({
    network: reader.hex(8),
    epoch: reader.u64(),
    view: reader.u64(),
    height: reader.u64(),
    logTimeMs: reader.u64(),
    first: reader.position(),
    count: reader.u32(),
    forced: reader.u32(),
    firstIndex: reader.u64(),
    parent: reader.digest(),
    entriesRoot: reader.digest(),
    signatures: reader.digest(),
    historyRoot: reader.digest(),
    inbox: reader.digest(),
    checkpoint: reader.digest(),
    openedBy: reader.digest(),
    next: reader.digest(),
    digest: hash("header", reader.since(start)),
    bytes: reader.since(start),
  });
}

export function readCertifiedHeader(reader: Reader): CertifiedHeader {
  return asFinal(readConfirmedHeader(reader));
}

export function asFinal(confirmed: ConfirmedHeader): CertifiedHeader {
  const early = "the certificate is early, and a final one is needed";
  ensure(confirmed.kind === "final", "not_final", early);
  return confirmed as CertifiedHeader;
}

export function readConfirmedHeader(reader: Reader): ConfirmedHeader {
  const start = reader.at;
  const [header, found] = [readHeader(reader), reader.u8()];
  const isMlDsa = found >= ML_DSA;
  const kind = isMlDsa ? found - ML_DSA : found;
  ensure(kind <= EARLY, "version", "the kind of certificate is not known");
  const voucher = kind === VOUCHED ? { later: readHeader(reader), path: reader.path() } : undefined;
  const signers = setBits(reader.u128());
  const fits = !isMlDsa || signers.length <= MAX_ML_DSA_MEMBERS;
  ensure(fits, "malformed", "a certificate of ml-dsa-65 has at most 50 signers");
  return {
    header,
    kind: kind === EARLY ? "early" : "final",
    voucher,
    signers,
    signature: reader.hex(isMlDsa ? signers.length * ML_DSA_SIGNATURE_BYTES : 48),
    bytes: reader.since(start),
  };
}

export function setBits(bits: bigint): number[] {
  const numbers = [];
  for (let number = 0; bits > 0n; number += 1, bits >>= 1n) {
    if (bits & 1n) numbers.push(number);
  }
  return numbers;
}

/** The position after the batch. */
export function end(header: Ancestor): Position {
  return header.first.plus(header.count);
}

/** How many slots this batch and all earlier ones have. */
export function endIndex(header: Ancestor): bigint {
  return saturate(header.firstIndex + BigInt(header.count));
}

function saturate(value: bigint): bigint {
  return value > MAX_U64 ? MAX_U64 : value;
}

/** Whether it is its epoch's last header. */
export function closesEpoch(header: Ancestor): boolean {
  return header.next !== ZERO;
}

/** The epoch and `openedBy` of the header after this one. */
function epochOfChild(header: Ancestor): Pick<Header, "epoch" | "openedBy"> {
  return closesEpoch(header) ? { epoch: header.epoch + 1n, openedBy: header.digest } : header;
}

export function checkCheckpointSize(header: Header, checkpoint: Uint8Array): void {
  const fileBytes = checkpoint.subarray(-4).reduce((sum, byte) => 256 * sum + byte, 0);
  const closingLimit =
    fileBytes > MAX_BLS_SUCCESSOR_BYTES ? MAX_LONG_CHECKPOINT_BYTES : MAX_CLOSING_CHECKPOINT_BYTES;
  const limit = closesEpoch(header) ? closingLimit : MAX_CHECKPOINT_BYTES;
  ensure(checkpoint.length <= limit, "malformed", "the checkpoint is too long");
}

/** What later headers depend on. */
type Ancestor = Pick<
  Header,
  | "epoch"
  | "openedBy"
  | "next"
  | "view"
  | "height"
  | "logTimeMs"
  | "first"
  | "count"
  | "firstIndex"
  | "inbox"
  | "digest"
>;

/** What stands before height 1. A committee file does not say how its epoch was opened. */
const genesisFor = ({ epoch, openedBy }: Header): Ancestor => ({
  epoch,
  openedBy,
  next: ZERO,
  view: 0n,
  height: 0n,
  logTimeMs: 0n,
  first: new Position(0n, 0),
  count: 0,
  firstIndex: 0n,
  inbox: ZERO,
  digest: ZERO,
});

/** One that `isSettled` may be of an earlier epoch: the ledger never changes, and no limit falls. */
export function checkHeader(
  committee: Committee,
  header: Header,
  { isSettled = false } = {},
): void {
  committee.checkNetwork(header.network);
  if (header.epoch > committee.epoch || (header.epoch < committee.epoch && !isSettled)) {
    const why =
      header.epoch > committee.epoch
        ? `the closing proofs from epoch ${committee.epoch} on are needed`
        : `the committee file is for epoch ${committee.epoch}`;
    throw new ProofError("wrong_epoch", `it was made in epoch ${header.epoch}, and ${why}`);
  }
  const possible =
    header.height > 0n &&
    end(header).offset <= committee.parameters.maxSegmentLength &&
    header.forced <= header.count &&
    (header.forced === 0 || header.first.offset === 0) &&
    header.count <= MAX_SLOTS &&
    mayLeadTo(genesisFor(header), header);
  ensure(possible, "malformed", "no batch can have this header");
}

/** Requires `header` to be among the headers of heights 1 to `count` under `root`. */
export function checkInHistory(header: Header, path: Path, count: bigint, root: Hex): void {
  const proved = proves(path, headerLeaf(header.digest), header.height - 1n, count, root);
  ensure(proved, "mismatch", "the header is not in the signed history");
}

export function checkCertifiedHeader(committee: Committee, certified: ConfirmedHeader): void {
  const { header, kind, voucher, signers, signature } = certified;
  checkHeader(committee, header);
  if (voucher) {
    ensure(voucher.later.epoch === header.epoch, "malformed", "no voucher crosses an epoch");
    checkHeader(committee, voucher.later);
    checkInHistory(header, voucher.path, voucher.later.height - 1n, voucher.later.historyRoot);
    ensure(mayLeadTo(header, voucher.later), "malformed", "the voucher cannot come later");
    const isNear = voucher.later.height - header.height <= MAX_LOOKBACK;
    ensure(isNear, "malformed", "the voucher is too far above its header");
  }
  const { digest } = voucher?.later ?? header;
  committee.checkCertificate(
    kind === "early" ? hash("early", fromHex(digest)) : digest,
    signers,
    signature,
  );
}

/** Whether `b` is the header after `a`. */
export function follows(b: Header, a: Ancestor): boolean {
  const goesOn = b.first.equals(end(a)) && b.inbox === a.inbox && b.forced === 0;
  const opensNext = b.first.equals(new Position(saturate(a.first.round + 1n), 0));
  const child = epochOfChild(a);
  return (
    b.epoch === child.epoch &&
    b.openedBy === child.openedBy &&
    b.height === a.height + 1n &&
    b.parent === a.digest &&
    b.view >= a.view &&
    b.logTimeMs > a.logTimeMs &&
    b.firstIndex === endIndex(a) &&
    (goesOn || opensNext)
  );
}

/** Whether one chain can hold both `a` and the higher `b`. */
export function mayLeadTo(a: Ancestor, b: Header): boolean {
  const steps = b.height - a.height;
  if (steps <= 1n) return follows(b, a);
  const child = epochOfChild(a);
  const closings = b.epoch - child.epoch;
  if (closings < 0n || closings >= steps) return false;
  if (closings === 0n && b.openedBy !== child.openedBy) return false;
  const rounds = b.first.round - a.first.round;
  const slots = b.firstIndex - endIndex(a);
  if (b.logTimeMs - a.logTimeMs < steps || rounds < 0n || rounds > steps) return false;
  if (b.view < a.view || slots < 0n || slots > (steps - 1n) * MAX_SLOTS) return false;
  const offset = BigInt(b.first.offset);
  if (rounds > 0n) return offset <= slots && offset <= (steps - rounds) * MAX_SLOTS;
  return b.inbox === a.inbox && b.forced === 0 && offset - BigInt(end(a).offset) === slots;
}

export function dateOf({
  first,
  height,
  logTimeMs,
}: Header): Record<"round" | "height" | "timeMs", bigint> {
  return { round: first.round, height, timeMs: logTimeMs };
}
