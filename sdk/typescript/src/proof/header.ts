// Section 6: headers and certificates.

import { decode, type Hex, type Reader } from "./codec.js";
import type { Committee } from "./committee.js";
import { hash } from "./crypto.js";
import { ensure } from "./error.js";
import { headerLeaf, type Path, proves } from "./merkle.js";
import { MAX_U64, Position } from "./position.js";

/** What the members sign for one batch. */
export interface Header {
  readonly network: Hex;
  readonly epoch: bigint;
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
  readonly carry: Hex;
  readonly digest: Hex;
}

export interface CertifiedHeader {
  readonly header: Header;
  /** If present, the members signed this later header, whose history holds `header`. */
  readonly voucher: { readonly later: Header; readonly path: Path } | undefined;
  /** Members' numbers, rising. */
  readonly signers: readonly number[];
  readonly signature: Hex;
  readonly bytes: Uint8Array;
}

export function readHeader(reader: Reader): Header {
  const start = reader.at;
  reader.version();
  return {
    network: reader.hex(8),
    epoch: reader.u64(),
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
    carry: reader.digest(),
    digest: hash("header", reader.since(start)),
  };
}

export function readCertifiedHeader(reader: Reader): CertifiedHeader {
  const start = reader.at;
  return {
    header: readHeader(reader),
    voucher: reader.flag() ? { later: readHeader(reader), path: reader.path() } : undefined,
    signers: setBits(reader.u128()),
    signature: reader.hex(48),
    bytes: reader.since(start),
  };
}

function setBits(bits: bigint): number[] {
  const numbers = [];
  for (let number = 0; bits > 0n; number += 1, bits >>= 1n) {
    if (bits & 1n) numbers.push(number);
  }
  return numbers;
}

/** The position after the batch. */
export function end(header: Header): Position {
  return header.first.plus(header.count);
}

/** How many slots this batch and all earlier ones have. */
export function endIndex(header: Header): bigint {
  return saturate(header.firstIndex + BigInt(header.count));
}

function saturate(value: bigint): bigint {
  return value > MAX_U64 ? MAX_U64 : value;
}

export function checkHeader(committee: Committee, header: Header): void {
  committee.checkNetwork(header.network);
  ensure(header.epoch === committee.epoch, "wrong_epoch", "it was made for another epoch");
  const possible =
    header.height > 0n &&
    end(header).offset <= committee.parameters.maxSegmentLength &&
    header.forced <= header.count &&
    (header.forced === 0 || header.first.offset === 0);
  ensure(possible, "malformed", "no batch can have this header");
}

/** Requires `header` to be among the headers of heights 1 to `count` under `root`. */
export function checkInHistory(header: Header, path: Path, count: bigint, root: Hex): void {
  const proved = proves(path, headerLeaf(header.digest), header.height - 1n, count, root);
  ensure(proved, "mismatch", "the header is not in the signed history");
}

export function checkCertifiedHeader(committee: Committee, certified: CertifiedHeader): void {
  const { header, voucher, signers, signature } = certified;
  checkHeader(committee, header);
  if (voucher) {
    checkHeader(committee, voucher.later);
    checkInHistory(header, voucher.path, voucher.later.height - 1n, voucher.later.historyRoot);
  }
  committee.checkCertificate((voucher?.later ?? header).digest, signers, signature);
}

export function verifyCertifiedHeader(committee: Committee, bytes: Uint8Array): CertifiedHeader {
  const certified = decode(bytes, readCertifiedHeader);
  checkCertifiedHeader(committee, certified);
  return certified;
}

/** Whether `b` is the header after `a`. */
export function follows(b: Header, a: Header): boolean {
  const goesOn = b.first.equals(end(a)) && b.inbox === a.inbox && b.forced === 0;
  const opensNext = b.first.equals(new Position(saturate(a.first.round + 1n), 0));
  return (
    b.height === a.height + 1n &&
    b.parent === a.digest &&
    b.logTimeMs > a.logTimeMs &&
    b.firstIndex === endIndex(a) &&
    (goesOn || opensNext)
  );
}
