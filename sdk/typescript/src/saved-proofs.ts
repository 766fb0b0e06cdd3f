// A wallet's saved proofs, and the files that it takes to check them with no network.

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

import { Committee } from "./proof/committee.js";
import { Committees, decodeClosingProofs } from "./proof/epochs.js";
import { ensure, ProofError } from "./proof/error.js";
import { type Paid, roundIn, verifyPayment } from "./proof/payment.js";
import type { Transaction } from "./proof/transaction.js";
import type { WalletStore } from "./wallet-store.js";

/** These codes say nothing against a proof. */
export const UNDECIDED = ["needs_chain", "wrong_epoch"];

export class SavedProofs {
  /** The store has the closing proof of each epoch from the pinned one up to this. */
  #unsavedEpoch: bigint;
  #hasSavedPinned = false;
  /** The same with the committee file that was pinned before, for the proofs of that time. */
  #earlier: SavedProofs | undefined;

  constructor(
    readonly store: WalletStore,
    readonly committees: Committees,
    /** What the wallet's `Ledger` has learnt, which may be apart from its client. */
    readonly ofLedger: Committees,
  ) {
    this.#unsavedEpoch = committees.pinned.epoch;
  }

  /** Each of the attempt's proofs, and what the store alone shows of it. */
  async *verdicts(
    attempt: string,
    saved: Transaction,
  ): AsyncGenerator<[Uint8Array, Paid | ProofError], void> {
    for await (const proof of this.#copies(attempt, "proof")) {
      yield [proof, await this.#verify(proof, saved)];
    }
  }

  /**
   * Saves what it takes to check a verified proof, and then the proof, after any that do not verify.
   * Another caller's may have been saved first.
   */
  async save(attempt: string, ours: Paid): Promise<Paid> {
    await this.#savePinned();
    await this.exchangeClosings();
    const digest = this.#unsignedRound(ours.proof);
    if (digest) await this.store.create(`round.${digest}`, utf8ToBytes("final\n"));
    for (const name of numbered(attempt, "proof")) {
      const saved = await this.store.create(name, ours.proof);
      if (equalBytes(saved, ours.proof)) break;
      const first = await this.#verify(saved, ours.transaction);
      if (!(first instanceof ProofError)) return first;
    }
    return ours;
  }

  async #verify(proof: Uint8Array, saved: Transaction): Promise<Paid | ProofError> {
    const { id, payload, bytes } = saved;
    await this.exchangeClosings();
    try {
      const digest = this.#unsignedRound(proof);
      const roundDigest = digest && (await this.store.read(`round.${digest}`)) ? digest : undefined;
      const paid = verifyPayment(this.committees, proof, {
        sender: null,
        payload,
        transaction: bytes,
        roundDigest,
      });
      ensure(paid.transaction.id === id, "mismatch", "it is of another transaction");
      return paid;
    } catch (error) {
      if (!(error instanceof ProofError)) throw error;
      const earlier = error.code === "wrong_epoch" && (this.#earlier ??= await this.#openEarlier());
      return earlier ? earlier.#verify(proof, saved) : error;
    }
  }

  async #savePinned(): Promise<void> {
    const { epoch, text } = this.committees.pinned;
    for (const name of numbered(`epoch.${epoch}`, "json")) {
      if (this.#hasSavedPinned) return;
      const ours = utf8ToBytes(text);
      if (equalBytes(await this.store.create(name, ours), ours)) this.#hasSavedPinned = true;
    }
  }

  async #openEarlier(): Promise<SavedProofs | undefined> {
    const { pinned } = this.committees;
    for (let epoch = pinned.epoch - 1n; epoch >= 0n; epoch--) {
      for await (const file of this.#copies(`epoch.${epoch}`, "json")) {
        try {
          const known = new Committees(Committee.parse(file));
          if (known.pinned.network !== pinned.network || known.pinned.epoch !== epoch) continue;
          return new SavedProofs(this.store, known, known);
        } catch (error) {
          if (!(error instanceof ProofError)) throw error;
        }
      }
    }
    return undefined;
  }

  async *#copies(stem: string, extension: string): AsyncGenerator<Uint8Array, void> {
    for (const name of numbered(stem, extension)) {
      const copy = await this.store.read(name);
      if (!copy) return;
      yield copy;
    }
  }

  /** On Ethereum, the digest of the round that `proof` rests on. */
  #unsignedRound(proof: Uint8Array): string | undefined {
    return this.committees.pinned.ledger.contract && roundIn(proof)?.digest;
  }

  /** Learns the closing proofs in the store, and saves those that it lacks. */
  async exchangeClosings(): Promise<void> {
    for (let epoch = this.#unsavedEpoch; await this.#exchangeClosing(epoch);) {
      this.#unsavedEpoch = ++epoch;
    }
  }

  async #exchangeClosing(epoch: bigint): Promise<boolean> {
    for (const name of numbered(`epoch.${epoch}`, "lkcp")) {
      if (this.committees.rivals) break;
      const known = this.committees.closingProof(epoch);
      const ours = known ?? this.ofLedger.closingProof(epoch);
      const saved = await (ours ? this.store.create(name, ours) : this.store.read(name));
      if (!saved) break;
      if (known && equalBytes(saved, known)) return true;
      try {
        const [proof, ...others] = decodeClosingProofs(saved);
        if (proof?.certified.header.epoch !== epoch || others.length > 0) continue;
        this.committees.learnOne(proof);
        return true;
      } catch (error) {
        if (!(error instanceof ProofError) || (ours && equalBytes(saved, ours))) throw error;
      }
    }
    return false;
  }
}

/** A file is never replaced, so one that is damaged is followed by a copy with the next number. */
function* numbered(stem: string, extension: string): Generator<string, never> {
  yield `${stem}.${extension}`;
  for (let copy = 1; ; copy++) yield `${stem}.${copy}.${extension}`;
}
