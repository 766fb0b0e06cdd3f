// Section 9: what the ledger signs.

import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import {
  decode,
  decodeLedgerFile,
  encodeLedgerFile,
  type Hex,
  type Reader,
  u32,
  u64,
} from "./codec.js";
import type { Committee } from "./committee.js";
import { hash, tagged } from "./crypto.js";
import { Committees, type Trusted } from "./epochs.js";
import { ensure } from "./error.js";
import { checkHeader, checkInHistory, dateOf, end, type Header, readHeader } from "./header.js";
import { withJson } from "./json.js";
import { entryLeaf, headerLeaf, pathOf, proves, root } from "./merkle.js";
import { Position } from "./position.js";
import {
  checkInclusion,
  type Inclusion,
  provedPosition,
  readInclusion,
} from "./preconfirmation.js";
import { signaturesHash } from "./signatures.js";
import { type Dated, isLong, takeSignature } from "./succession.js";
import { checkSlot, checkSigned, readTransaction, type Transaction } from "./transaction.js";

const MAX_INBOX_BYTES = 6 << 20;

export { NEEDS_CHAIN } from "./committee.js";

export interface FinalRound {
  readonly network: Hex;
  readonly round: bigint;
  readonly closedMs: bigint;
  readonly parent: Hex;
  /** How many transactions it forced, at `round:0`, `round:1`, ... */
  readonly forced: number;
  readonly forcedRoot: Hex;
  readonly forcedSignatures: Hex;
  /** The last settled batch, or 0. */
  readonly settledHeight: bigint;
  /** All before this position is final, and has no gap. */
  readonly settledHead: Position;
  readonly settledRoot: Hex;
  /** The digest of the last settled header. */
  readonly settledDigest: Hex;
  /** The log time of that header. */
  readonly settledLogTimeMs: bigint;
  readonly digest: Hex;
  readonly signature: Uint8Array;
}

export interface Inbox {
  readonly round: FinalRound;
  readonly transactions: readonly Transaction[];
}

/** What the ledger signed about one transaction, and the file that proves it. */
export interface LedgerProof {
  readonly id: Hex;
  readonly position: Position;
  readonly bytes: Uint8Array;
}

export function readFinalRound(reader: Reader): FinalRound {
  const start = reader.at;
  return withJson({
    network: reader.hex(8),
    round: reader.u64(),
    closedMs: reader.u64(),
    parent: reader.digest(),
    forced: reader.u32(),
    forcedRoot: reader.digest(),
    forcedSignatures: reader.digest(),
    settledHeight: reader.u64(),
    settledHead: reader.position(),
    settledRoot: reader.digest(),
    settledDigest: reader.digest(),
    settledLogTimeMs: reader.u64(),
    digest: hash("round", reader.since(start)),
    signature: takeSignature(reader),
  });
}

function datesOfRound(round: FinalRound): Dated[] {
  return [
    { round: round.round, timeMs: round.closedMs },
    { round: round.settledHead.round, height: round.settledHeight, timeMs: round.settledLogTimeMs },
  ];
}

function dateOfId(id: Hex): Dated {
  return { expiryMs: BigInt(`0x${id.slice(0, 16)}`) };
}

const hasLongRound = ({ round }: { round: FinalRound }): boolean => isLong(round.signature);

/** `dates` are those of whatever the round is to prove. */
function checkFinalRound(
  committee: Committee,
  round: FinalRound,
  roundDigest?: Hex,
  dates: Dated[] = [],
): void {
  committee.checkNetwork(round.network);
  if (committee.ledger.contract && roundDigest !== undefined) {
    ensure(!round.signature.some(Boolean), "malformed", "a contract's round has no signature");
    const isTrue = round.digest === roundDigest.replace(/^0x/, "").toLowerCase();
    return ensure(isTrue, "not_on_chain", "the round is not the one that the contract has closed");
  }
  const message = tagged("round", hexToBytes(round.digest));
  committee.checkLedgerSigned(message, round.signature, [...datesOfRound(round), ...dates]);
}

/** The number of the round that a FinalRound, a forced proof or a settlement proof claims. */
export function claimedRound(bytes: Uint8Array, isFile: boolean): bigint {
  const at = (isFile ? 5 : 0) + 8;
  return decode(bytes.subarray(at, at + 8), (reader) => reader.u64());
}

/**
 * On Ethereum, this and the functions below throw `needs_chain` without `roundDigest`: what the
 * contract has for the round's number, in a finalized block.
 */
export function verifyFinalRound(
  trusted: Trusted,
  bytes: Uint8Array,
  roundDigest?: Hex,
): FinalRound {
  const committee = Committees.from(trusted).newest;
  const round = decode(bytes, readFinalRound);
  checkFinalRound(committee, round, roundDigest);
  return round;
}

/** Whether `header` can never be in the settled log, going by this round alone. */
export function rulesOut(round: FinalRound, header: Header): boolean {
  const steps = header.height - round.settledHeight;
  const laterByMs = header.logTimeMs - round.settledLogTimeMs;
  if (steps === 0n) return header.digest !== round.settledDigest;
  if (steps < 0n) return laterByMs > steps || end(header).compare(round.settledHead) > 0;
  return (
    laterByMs < steps ||
    header.first.compare(round.settledHead) < 0 ||
    header.first.round > round.settledHead.round + steps ||
    (steps === 1n && header.parent !== round.settledDigest)
  );
}

export function verifyInbox(trusted: Trusted, bytes: Uint8Array, roundDigest?: Hex): Inbox {
  const committee = Committees.from(trusted).newest;
  const inbox = decode(bytes, (reader) => {
    const round = readFinalRound(reader);
    ensure(reader.left <= MAX_INBOX_BYTES, "malformed", "the inbox is too long");
    const transactions = reader.repeat(round.forced, readTransaction);
    const committed =
      root(transactions.map(({ id }) => entryLeaf(id))) === round.forcedRoot &&
      signaturesHash(transactions, transactions.length) === round.forcedSignatures;
    ensure(committed, "mismatch", "the inbox is not what its round commits to");
    for (const transaction of transactions) checkSlot(transaction, true);
    return { round, transactions };
  });
  checkFinalRound(committee, inbox.round, roundDigest);
  return inbox;
}

/** The transaction will settle at `position` or earlier. */
export function verifyForcedReceipt(trusted: Trusted, bytes: Uint8Array): LedgerProof {
  const committee = Committees.from(trusted).newest;
  const { id, position, signature } = decodeLedgerFile(
    "LKFR",
    bytes,
    (reader) => ({
      id: reader.id(),
      position: reader.position(),
      signature: takeSignature(reader),
    }),
    ({ signature }) => isLong(signature),
  );
  const signed = concatBytes(
    hexToBytes(committee.network + id),
    u64(position.round),
    u32(position.offset),
  );
  // A receipt is given while the round before is the last.
  const dates = [{ round: position.round - 1n }, dateOfId(id)];
  committee.checkLedgerSigned(tagged("receipt", signed), signature, dates);
  return { id, position, bytes };
}

/** The `.lkfp` file for one slot of an inbox, whose round is given as encoded. */
export function encodeForcedProof(round: Uint8Array, inbox: Inbox, slot: number): Uint8Array {
  const { transactions } = inbox;
  const leaves = transactions.map(({ id }) => entryLeaf(id));
  const [id, path] = [hexToBytes(transactions[slot]!.id), pathOf(leaves, slot)];
  return encodeLedgerFile(
    "LKFP",
    hasLongRound(inbox),
    round,
    id,
    u32(slot),
    Uint8Array.of(path.length),
    ...path,
  );
}

/** The transaction is settled at `position` or earlier. */
export function verifyForcedProof(
  trusted: Trusted,
  bytes: Uint8Array,
  roundDigest?: Hex,
): LedgerProof {
  const committee = Committees.from(trusted).newest;
  const { round, inclusion } = decodeLedgerFile(
    "LKFP",
    bytes,
    (reader) => ({
      round: readFinalRound(reader),
      inclusion: readInclusion(reader),
    }),
    hasLongRound,
  );
  checkFinalRound(committee, round, roundDigest, [dateOfId(inclusion.id)]);
  checkInclusion(inclusion, round.forced, round.forcedRoot);
  return { id: inclusion.id, position: new Position(round.round, inclusion.slot), bytes };
}

/** Verifies nothing. */
export function decodeSettlementProof(bytes: Uint8Array) {
  const read = (reader: Reader) => ({
    round: readFinalRound(reader),
    header: readHeader(reader),
    headerPath: reader.path(),
    inclusion: readInclusion(reader),
  });
  return decodeLedgerFile("LKSP", bytes, read, hasLongRound);
}

/** The transaction is settled at exactly `position`. */
export function verifySettlementProof(
  trusted: Trusted,
  bytes: Uint8Array,
  roundDigest?: Hex,
): LedgerProof {
  const { round, header, headerPath, inclusion } = decodeSettlementProof(bytes);
  const known = Committees.from(trusted);
  checkFinalRound(known.newest, round, roundDigest, [dateOf(header), dateOfId(inclusion.id)]);
  checkHeader(known.nearest(header.epoch), header, { isSettled: true });
  checkInHistory(header, headerPath, round.settledHeight, round.settledRoot);
  return { id: inclusion.id, position: provedPosition(header, inclusion), bytes };
}

/** The claim that a transaction has a place in a batch. A pre-confirmation is one. */
export interface Placed {
  readonly certified: { readonly header: Header };
  readonly inclusion: Inclusion;
}

/**
 * Joins pre-confirmations of one height to a verified round and that height's path, each as encoded.
 * Gives `undefined` for one whose header the path does not prove.
 */
export function joinSettlement(
  committees: Committees,
  round: FinalRound,
  encoded: { round: Uint8Array; headerPath: Uint8Array },
  held: readonly Placed[],
): (LedgerProof | undefined)[] {
  const headerPath = decode(encoded.headerPath, (reader) => reader.path());
  let proved: Hex | undefined;
  return held.map(({ certified: { header }, inclusion }) => {
    if (header.digest !== proved) {
      const [leaf, index] = [headerLeaf(header.digest), header.height - 1n];
      if (!proves(headerPath, leaf, index, round.settledHeight, round.settledRoot))
        return undefined;
      checkHeader(committees.nearest(header.epoch), header, { isSettled: true });
      proved = header.digest;
    }
    const bytes = encodeLedgerFile(
      "LKSP",
      isLong(round.signature),
      encoded.round,
      header.bytes,
      encoded.headerPath,
      inclusion.bytes,
    );
    return { id: inclusion.id, position: provedPosition(header, inclusion), bytes };
  });
}

/** The ledger's proof that a transaction has no position, and can never get one. */
export interface AbsenceProof {
  readonly id: Hex;
  readonly transaction: Transaction;
  readonly round: FinalRound;
  /** The whole `.lkap` file. On Ethereum there is none, and this is empty. */
  readonly bytes: Uint8Array;
}

/** The transaction is dead. If the proof is genuine and it may still settle, that is `premature`. */
export function verifyAbsenceProof(trusted: Trusted, bytes: Uint8Array): AbsenceProof {
  const committee = Committees.from(trusted).newest;
  const { round, signature, transaction } = decodeLedgerFile(
    "LKAP",
    bytes,
    (reader) => ({
      round: readFinalRound(reader),
      signature: takeSignature(reader),
      transaction: readTransaction(reader),
    }),
    (proof) => hasLongRound(proof) || isLong(proof.signature),
  );
  const { id } = transaction;
  checkFinalRound(committee, round);
  checkSigned(committee, transaction);
  const message = tagged("absence", hexToBytes(round.digest + id));
  committee.checkLedgerSigned(message, signature, [...datesOfRound(round), dateOfId(id)]);
  ensure(
    decides(round, transaction),
    "premature",
    "the transaction may still settle after this round",
  );
  return { id, transaction, round, bytes };
}

/** Whether the transaction is dead if it is neither settled nor forced as of this round. */
export function decides(round: FinalRound, { expiryMs, ledgerOnly }: Transaction): boolean {
  const mayBeSequenced = round.settledLogTimeMs < expiryMs && !ledgerOnly;
  return round.closedMs >= expiryMs && !mayBeSequenced;
}
