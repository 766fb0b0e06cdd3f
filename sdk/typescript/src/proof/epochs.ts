// docs/spec/epochs.md: from the committee file that was pinned to the newest committee.

import { concatBytes } from "@noble/hashes/utils.js";

import { decode, encodeFile, type Reader, readFileFront, u32 } from "./codec.js";
import type { Committee } from "./committee.js";
import { hash } from "./crypto.js";
import { ensure, ProofError } from "./error.js";
import {
  type CertifiedHeader,
  checkCertifiedHeader,
  checkCheckpointSize,
  checkHeader,
  closesEpoch,
  dateOf,
  type Header,
  mayLeadTo,
  readCertifiedHeader,
} from "./header.js";

/** An epoch's last header, and its checkpoint, which ends with the next committee file. */
export interface ClosingProof {
  readonly certified: CertifiedHeader;
  readonly checkpoint: Uint8Array;
}

/** What proofs are verified against. A `Committee` alone knows of no other epoch. */
export type Trusted = Committee | Committees;

/** All that a verifier trusts: the committee file that it pinned, and the closing proofs after it. */
export class Committees {
  /** One for each epoch, from the pinned one. */
  readonly #committees: Committee[];
  /** One for each committee but the newest. */
  readonly #closings: ClosingProof[] = [];
  #rivals: readonly [ClosingProof, ClosingProof] | undefined;

  /** `closingProofs` is a `.lkcp` file. */
  constructor(
    readonly pinned: Committee,
    closingProofs?: Uint8Array,
  ) {
    if (typeof pinned?.successor !== "function") {
      throw new TypeError("the committee must be one from `Committee.parse`");
    }
    this.#committees = [pinned];
    if (closingProofs) this.learn(closingProofs);
  }

  /** @internal */
  static from(trusted: Trusted): Committees {
    return trusted instanceof Committees ? trusted : new Committees(trusted);
  }

  /** Knows all that this does, and learns apart from it. */
  copy(): Committees {
    const copy = new Committees(this.pinned);
    copy.#committees.push(...this.#committees.slice(1));
    copy.#closings.push(...this.#closings);
    copy.#rivals = this.#rivals;
    return copy;
  }

  /** The committee of the latest epoch that is known. */
  get newest(): Committee {
    return this.#committees.at(-1)!;
  }

  /** The committee of each known epoch, from the pinned one. */
  get all(): readonly Committee[] {
    return this.#committees;
  }

  /** All that it has learnt, as a `.lkcp` file for an offline verifier. */
  get closingProofs(): Uint8Array {
    return concatBytes(...this.#closings.map(encodeClosingProof));
  }

  /** @internal That of one epoch, if it is known. */
  closingProof(epoch: bigint): Uint8Array | undefined {
    const proof = this.#closings[Number(epoch - this.pinned.epoch)];
    return proof && encodeClosingProof(proof);
  }

  /** @internal The same proof's header. */
  closingHeader(epoch: bigint): Header | undefined {
    return this.#closings[Number(epoch - this.pinned.epoch)]?.certified.header;
  }

  /**
   * The header to hold against a claim of `epoch`. One of a later epoch has other signers, so the
   * closing header takes its place.
   * @internal
   */
  rivalIn<T extends { header: Header }>(epoch: bigint, rival: T): T | CertifiedHeader {
    const closing = this.#closings[Number(epoch - this.pinned.epoch)];
    return closing && rival.header.epoch > epoch ? closing.certified : rival;
  }

  /** The two closing proofs of one epoch that stopped it. `findEvidence` makes a file of them. */
  get rivals(): readonly [ClosingProof, ClosingProof] | undefined {
    return this.#rivals;
  }

  /** The committee of `epoch`. If that is not known, the pinned or the newest one. */
  nearest(epoch: bigint): Committee {
    return this.#committees[this.#index(epoch)]!;
  }

  /** The committee whose certificate `header` needs. Throws if it cannot lie inside its epoch. */
  of(header: Header): Committee {
    const index = this.#checkStart(header);
    const closing = this.#closings[index]?.certified.header;
    checkInside(!closing || closing.digest === header.digest || mayLeadTo(header, closing));
    return this.#committees[index]!;
  }

  /**
   * Verifies each closing proof of a `.lkcp` file, and keeps it. That blocks for 25 ms a new member.
   * A second closing header for one epoch is `rival_closing`, as is every certificate from then on.
   */
  learn(closingProofs: Uint8Array): void {
    for (const proof of decodeClosingProofs(closingProofs)) this.learnOne(proof);
  }

  /** @internal */
  learnOne(proof: ClosingProof): void {
    const { certified, checkpoint } = proof;
    const { header } = certified;
    this.#checkRunning();
    if (header.network === this.pinned.network && header.epoch < this.pinned.epoch) return;
    const index = this.#checkStart(header);
    const [committee, known] = [this.#committees[index]!, this.#closings[index]];
    const isDirect = closesEpoch(header) && !certified.voucher;
    ensure(isDirect, "malformed", "a closing proof needs a closing header, and no voucher");
    checkCertifiedHeader(committee, certified);
    checkCheckpointSize(header, checkpoint);
    const isCommitted = hash("checkpoint", checkpoint) === header.checkpoint;
    ensure(isCommitted, "mismatch", "the checkpoint is not what its header commits to");
    if (known?.certified.header.digest === header.digest) return;

    const next = committee.successor(fileAtTheEnd(checkpoint), dateOf(header));
    ensure(next.fingerprint === header.next, "mismatch", "the header names another committee");
    if (known) this.#rivals = [known, proof];
    this.#checkRunning();
    this.#closings.push({ certified, checkpoint });
    this.#committees.push(next);
  }

  /** Checks `header` by itself, and against the closing header before it. */
  #checkStart(header: Header): number {
    this.#checkRunning();
    const index = this.#index(header.epoch);
    checkHeader(this.#committees[index]!, header);
    const before = this.#closings[index - 1]?.certified.header;
    checkInside(!before || mayLeadTo(before, header));
    return index;
  }

  #checkRunning(): void {
    const epoch = this.#rivals?.[0].certified.header.epoch;
    if (epoch === undefined) return;
    throw new ProofError("rival_closing", `epoch ${epoch} has two closing proofs`);
  }

  #index(epoch: bigint): number {
    return Math.max(0, Math.min(Number(epoch - this.pinned.epoch), this.#closings.length));
  }
}

export function verifyCertifiedHeader(trusted: Trusted, bytes: Uint8Array): CertifiedHeader {
  const certified = decode(bytes, readCertifiedHeader);
  checkCertifiedHeader(Committees.from(trusted).of(certified.header), certified);
  return certified;
}

function checkInside(holds: boolean): void {
  ensure(holds, "outside_epoch", "it is not in its epoch's log, as the closing proofs show");
}

function fileAtTheEnd(checkpoint: Uint8Array): Uint8Array {
  const length = decode(checkpoint.subarray(-4), (reader) => reader.u32());
  const end = checkpoint.length - 4;
  ensure(length <= end, "malformed", "the checkpoint does not end with a committee file");
  return checkpoint.subarray(end - length, end);
}

/** Verifies nothing. */
export function decodeClosingProofs(file: Uint8Array): ClosingProof[] {
  return decode(file, (reader: Reader) => {
    const proofs = [];
    while (reader.left > 0) {
      readFileFront("LKCP", reader);
      proofs.push({ certified: readCertifiedHeader(reader), checkpoint: reader.bytes() });
    }
    return proofs;
  });
}

export function encodeClosingProof({ certified, checkpoint }: ClosingProof): Uint8Array {
  return encodeFile("LKCP", certified.bytes, u32(checkpoint.length), checkpoint);
}
