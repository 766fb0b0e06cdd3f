// Offline verification that does not block the event loop.

import { toHex } from "#primitives";
import { runnerFor } from "#runtime";

import { type Runner, type Group, readGroup } from "./tasks.js";
import { type Batch, type Entry, readBatchFront } from "./proof/batch.js";
import { decode, type Hex, Reader } from "./proof/codec.js";
import { type Committee, shortened } from "./proof/committee.js";
import { Committees, type Trusted } from "./proof/epochs.js";
import { readExcerpt } from "./proof/excerpt.js";
import {
  type CertifiedHeader,
  type ConfirmedHeader,
  readCertifiedHeader,
  readConfirmedHeader,
} from "./proof/header.js";
import { decodePreconfirmation, type Preconfirmation } from "./proof/preconfirmation.js";
import { readTransaction, type Transaction } from "./proof/transaction.js";
import { nextTurn } from "./time.js";

/** Decoding this many entries takes about 3 ms. The event loop then gets a turn. */
const ENTRIES_PER_TURN = 1024;
const REMEMBERED_CERTIFICATES = 1024;

/**
 * The `verify...` functions, as promises. In Node they run in worker threads, so start many at once
 * for throughput. In a browser they run on the calling thread. Each rejects with a `ProofError`.
 */
export class Verifier {
  readonly #run: Runner;
  /** Checks that have passed or are under way, by all the bytes of the certified header. */
  #certificates = new Map<Hex, Promise<unknown>>();
  /** Fetches closing proofs, if it is an online client's. */
  #catchUp: (() => Promise<void>) | undefined;

  /** Gives what a certificate must wait for, if anything. */
  #headStart: (() => Promise<void> | undefined) | undefined;

  /** What it trusts. Have that `learn` closing proofs, and this verifies the later epochs too. */
  readonly committees: Committees;

  constructor(trusted: Trusted) {
    this.committees = Committees.from(trusted);
    this.#run = runnerFor(this.committees.pinned);
  }

  /** The newest committee that it knows. */
  get committee(): Committee {
    return this.committees.newest;
  }

  /** @internal The same, except that it runs `catchUp` at an epoch that it does not know. */
  catchingUp(catchUp: () => Promise<void>, headStart: () => Promise<void> | undefined): Verifier {
    const verifier = new Verifier(this.committees);
    [verifier.#certificates, verifier.#catchUp] = [this.#certificates, catchUp];
    verifier.#headStart = headStart;
    return verifier;
  }

  // Decoding copies the caller's bytes. It is the copy that is checked, and then returned.

  /** Compare the result's `id`, or its transaction's payload, with what you expect. */
  async preconfirmation(bytes: Uint8Array): Promise<Preconfirmation> {
    const preconfirmation = decodePreconfirmation(bytes);
    const committee = await this.#checkCertified(preconfirmation.certified);
    await this.#run("preconfirmation", preconfirmation.bytes, committee);
    return preconfirmation;
  }

  async transaction(bytes: Uint8Array): Promise<Transaction> {
    const transaction = decode(bytes, readTransaction);
    await this.#run("transaction", transaction.bytes, this.committee);
    return transaction;
  }

  async certifiedHeader(bytes: Uint8Array): Promise<CertifiedHeader> {
    const certified = decode(bytes, readCertifiedHeader);
    await this.#checkCertified(certified);
    return certified;
  }

  async batch(bytes: Uint8Array): Promise<Batch> {
    const batch = await this.batchData(bytes);
    await this.#checkCertified(batch.certified);
    return batch;
  }

  /** @internal The caller must not change `bytes`. */
  async group(bytes: Uint8Array): Promise<Group> {
    const certified = readConfirmedHeader(new Reader(bytes));
    if (certified.header.epoch > this.committee.epoch) await this.#catchUp?.();
    await this.#run("group", bytes, this.committees.of(certified.header));
    await this.#checkCertified(certified);
    return decode(bytes, readGroup);
  }

  /** @internal Checks the data against the header. The caller must still check a certificate. */
  async batchData(bytes: Uint8Array): Promise<Batch> {
    const reader = new Reader(bytes);
    await this.#run("batch", reader.all);
    const { certified, checkpoint, voids } = readBatchFront(reader);
    const { first, count } = certified.header;
    const entries: Entry[] = [];
    for (let slot = 0; slot < count; slot++) {
      if (slot > 0 && slot % ENTRIES_PER_TURN === 0) await nextTurn();
      const transaction = readTransaction(reader);
      if (!voids.has(slot)) entries.push({ position: first.plus(slot), transaction });
    }
    return { certified, checkpoint, entries };
  }

  /** @internal The caller must still check the certificate of one that has no entries. */
  async excerpt(bytes: Uint8Array): Promise<Batch> {
    const excerpt = decode(bytes, readExcerpt);
    if (excerpt.entries.length > 0) {
      await this.#run("excerpt", bytes, await this.#checkCertified(excerpt.certified));
    }
    return excerpt;
  }

  /** Resolves to the committee that certified it. */
  async #checkCertified({ header, bytes }: ConfirmedHeader): Promise<Committee> {
    const headStart = this.#headStart?.();
    if (headStart) await headStart;
    if (header.epoch > this.committee.epoch) await this.#catchUp?.();
    const committee = this.committees.of(header);
    const key = shortened(toHex(bytes));
    let check = this.#certificates.get(key);
    if (!check) {
      this.#certificates.set(key, (check = this.#run("certifiedHeader", bytes, committee)));
      check.catch(() => this.#certificates.delete(key));
      const [oldest] = this.#certificates.keys();
      if (this.#certificates.size > REMEMBERED_CERTIFICATES) this.#certificates.delete(oldest!);
    }
    await check;
    return committee;
  }
}
