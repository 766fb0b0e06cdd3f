// Keeping up with changes of committee. A server that shows an unknown epoch is itself asked for
// the closing proofs, so a false claim costs only its author. The ledger is asked unprompted, as
// retired members may stay silent about their successors, or be gone.

import { binary, getAndClose, open, readJson } from "./http.js";
import type { Committee } from "./proof/committee.js";
import { type Committees, decodeClosingProofs } from "./proof/epochs.js";
import { ensure, ProofError } from "./proof/error.js";
import { findEvidence } from "./proof/evidence.js";
import type { FinalRound } from "./proof/settlement.js";
import { Refusal } from "./refusal.js";
import { within } from "./time.js";
import { Verifier } from "./verifier.js";
import { ForkError } from "./violation.js";

/** For one page of closing proofs. */
const TIMEOUT_MS = 3_000;
/** How long a new client waits for the ledger's closing proofs, before it relies on its pinned members. */
const HEAD_START_MS = 1_000;
const ASK_LEDGER_EVERY_MS = 3_600_000;
/** While the ledger does not answer, or the members do not. */
const ASK_AGAIN_AFTER_MS = 10_000;
/** That pause doubles with each failure up to this, as an old address may be gone for good. */
const LONGEST_BACKOFF_MS = 160_000;
/** How long a merchant's check goes without the ledger's answer before it asks again. */
const UNANSWERED_FOR_MS = 60_000;
/** For one of the ledger's proofs it is this many times the wait, so silent servers delay few checks. */
const PAUSE_PER_WAIT = 20;
/** How long the ledger's answer is good for one of its proofs. */
const BRIEFLY_MS = 1_000;

/**
 * How recently the closing proofs must have been asked for. Members' keys are retired in routine, so an
 * hour will do for a pre-confirmation. The ledger's key is retired because it may have leaked already.
 */
export type Freshness = "hour" | "second";

/** Each of the ledger's addresses has its own, so that a false ledger cannot delay the true one. */
interface Schedule {
  /** Up to this epoch, it has shown the same closing proofs as we hold. */
  agreed: bigint;
  dueMs: number;
  backoffMs: number;
  isAsked: boolean;
}

export class Epochs {
  readonly verifier: Verifier;
  /** Who is being asked because it showed an unknown epoch. */
  readonly #catchingUp = new Map<string, Promise<void>>();
  readonly #ledgers = new Map<string, Schedule>();
  #suspicionDueMs = 0;
  #isWatching = false;
  /**
   * The pinned members may have retired, and their keys leaked. So no certificate is accepted until the
   * ledger has first answered or failed, or a second has passed: a silent one must stop no payment.
   */
  #headStart: Promise<void> | undefined;
  #refreshing: Promise<void> | undefined;
  readonly #refreshDueMs = { hour: 0, second: 0, members: 0 };
  /** As in a `Schedule`, for the refresh. Only asking from there shows a rival of a later proof. */
  readonly #agreed = new Map<string, bigint>();

  constructor(
    readonly committees: Committees,
    /** Where the ledger is, whatever the committee files say. */
    readonly givenLedgerUrl: string | undefined,
  ) {
    this.verifier = new Verifier(committees);
  }

  ledgerUrl(): string {
    return this.givenLedgerUrl ?? this.committees.newest.ledger.url;
  }

  /** Every address that it has had, as a false closing proof may have led away from the true one. */
  #ledgerUrls(): string[] {
    return [...new Set(this.committees.all.map(({ ledger }) => this.givenLedgerUrl ?? ledger.url))];
  }

  /** For what comes from `url`, which is asked for closing proofs when they are needed. */
  verifierOf(url: string): Verifier {
    return this.verifier.catchingUp(
      () => this.catchUp(url),
      () => this.#headStart,
    );
  }

  /** Verifies what `url` has shown, with its closing proofs if an epoch or the ledger's key is new. */
  verified<T>(url: string, verify: () => T | Promise<T>): Promise<T> {
    return verifyOrLearn(verify, () => this.catchUp(url));
  }

  /** The same for what the caller has brought. */
  verifiedByAnyone<T>(memberUrls: readonly string[], verify: () => T): Promise<T> {
    return verifyOrLearn(verify, () => this.askEveryone(memberUrls));
  }

  /** Whether the ledger has retired the key of `round`, which may have leaked since (H16). */
  async isByRetiredKey(round: FinalRound): Promise<boolean> {
    await this.#headStart;
    return this.committees.newest.hasRetiredSigner(round.signature);
  }

  /** Throws once two closing proofs for one epoch have stopped the verifier. */
  throwIfStopped(): void {
    const { rivals } = this.committees;
    if (rivals) throw new ForkError(findEvidence(...rivals)!);
  }

  /** Learns what `url` has beyond the newest known epoch. It never rejects. */
  catchUp(url: string): Promise<void> {
    if (!this.#catchingUp.has(url)) {
      const forget = () => void this.#catchingUp.delete(url);
      this.#catchingUp.set(url, this.#ask(url, this.committees.newest.epoch).then(forget, forget));
    }
    return this.#catchingUp.get(url)!;
  }

  /** Asks from the pinned epoch on, since only that shows a rival of a proof that is held. */
  async askEveryone(
    memberUrls: readonly string[],
    until?: (newest: Committee) => boolean,
  ): Promise<void> {
    const urls = [...this.#ledgerUrls(), ...memberUrls];
    const from = this.committees.pinned.epoch;
    let isAnswered = false;
    await new Promise<unknown>((end) => {
      const ask = async (url: string) => {
        await this.#ask(url, from);
        isAnswered = true;
        if (until?.(this.committees.newest)) end(undefined);
      };
      void Promise.allSettled(urls.map(ask)).then(end);
    });
    this.throwIfStopped();
    if (!isAnswered) {
      throw new Refusal("unreachable", "No server gave its closing proofs.");
    }
  }

  /** Asks the ledger and the members, unless that has just been done. It never rejects. */
  async refreshIfDue(memberUrls: () => readonly string[], freshness: Freshness): Promise<void> {
    if (Date.now() < this.#refreshDueMs[freshness]) return;
    this.#refreshing ??= this.#refresh(memberUrls).finally(() => (this.#refreshing = undefined));
    return this.#refreshing;
  }

  async #refresh(memberUrls: () => readonly string[]): Promise<void> {
    const [beganMs, dueMs, pinned] = [Date.now(), this.#refreshDueMs, this.committees.pinned.epoch];
    const isHourly = beganMs >= dueMs.hour;
    const after = isHourly ? pinned : this.committees.newest.epoch;
    const calls = this.#ledgerUrls().map(async (url) => {
      const agreed = isHourly ? pinned : (this.#agreed.get(url) ?? pinned);
      this.#agreed.set(url, await this.#ask(url, agreed));
    });
    const answers = await Promise.allSettled(calls);
    const isAnswered = answers.some(({ status }) => status === "fulfilled");
    // Whoever answers for the ledger may be behind, or may be the holder of a retired key.
    const askedMs = Date.now();
    if (!isAnswered || askedMs >= dueMs.members) {
      const hasQuorum = await this.#askMembers(memberUrls, after, isAnswered);
      dueMs.members = hasQuorum ? 0 : Date.now() + pauseAfter(askedMs);
    }
    const nowMs = Date.now();
    dueMs.second = nowMs + (isAnswered ? BRIEFLY_MS : pauseAfter(beganMs));
    if (isHourly) dueMs.hour = nowMs + (isAnswered ? ASK_LEDGER_EVERY_MS : UNANSWERED_FOR_MS);
  }

  /** Whether a quorum of the newest committee has answered. If that `isEnough`, it waits for no more. */
  async #askMembers(
    memberUrls: () => readonly string[],
    after: bigint,
    isEnough: boolean,
  ): Promise<boolean> {
    const { epoch, quorum } = this.committees.newest;
    let answered = 0;
    await new Promise<unknown>((end) => {
      const ask = async (url: string) => {
        await this.#ask(url, after);
        if (++answered >= quorum && isEnough) end(undefined);
      };
      void Promise.allSettled(memberUrls().map(ask)).then(end);
    });
    // Members that have only now become known may know of their own successors.
    const newest = this.committees.newest.epoch;
    return newest === epoch ? answered >= quorum : this.#askMembers(memberUrls, newest, isEnough);
  }

  /** Starts to ask the ledger: now, and then hourly for as long as the client lives. */
  watchLedger(): void {
    if (this.#isWatching) return;
    this.#isWatching = true;
    const asking = within(HEAD_START_MS, Promise.all(this.#askLedgerIfDue()));
    this.#headStart = asking.then(() => (this.#headStart = undefined));
    Epochs.#poll(new WeakRef(this));
  }

  static #poll(held: WeakRef<Epochs>): void {
    const timer = setInterval(() => {
      const epochs = held.deref();
      if (epochs) epochs.#askLedgerIfDue();
      else clearInterval(timer);
    }, ASK_AGAIN_AFTER_MS);
    // In Node, an idle client must not keep the process running.
    timer.unref?.();
  }

  /** More than f members have failed a request, so they may have retired. */
  suspectAChange(memberUrls: readonly string[]): void {
    if (performance.now() < this.#suspicionDueMs) return;
    this.#suspicionDueMs = performance.now() + ASK_AGAIN_AFTER_MS;
    for (const ledger of this.#ledgers.values()) ledger.dueMs = 0;
    this.#askLedgerIfDue();
    for (const url of memberUrls) void this.catchUp(url);
  }

  #askLedgerIfDue(): Promise<void>[] {
    const calls = [];
    for (const url of this.#ledgerUrls()) {
      const agreed = this.committees.pinned.epoch;
      const ledger = this.#ledgers.get(url) ?? { agreed, dueMs: 0, backoffMs: 0, isAsked: false };
      this.#ledgers.set(url, ledger);
      if (!ledger.isAsked && Date.now() >= ledger.dueMs) calls.push(this.#askLedger(url, ledger));
    }
    return calls;
  }

  async #askLedger(url: string, ledger: Schedule): Promise<void> {
    // Half a poll early, so that a pause does not end just after the poll that it was meant for.
    const fromMs = Date.now() - ASK_AGAIN_AFTER_MS / 2;
    ledger.isAsked = true;
    ledger.dueMs = fromMs + ASK_LEDGER_EVERY_MS;
    try {
      ledger.agreed = await this.#ask(url, ledger.agreed);
      ledger.backoffMs = 0;
    } catch {
      ledger.backoffMs = Math.min(2 * ledger.backoffMs || ASK_AGAIN_AFTER_MS, LONGEST_BACKOFF_MS);
      ledger.dueMs = Math.min(ledger.dueMs, fromMs + ledger.backoffMs);
    }
    ledger.isAsked = false;
    // A suspicion that arose during the call.
    if (ledger.dueMs === 0) void this.#askLedger(url, ledger);
  }

  /** Learns all that `url` has from epoch `after` on, and returns the epoch that this leads to. */
  async #ask(url: string, after: bigint): Promise<bigint> {
    for (;;) {
      const path = `/v1/epochs?after=${after}`;
      const signal = AbortSignal.timeout(TIMEOUT_MS);
      // Idle clients must not hold the connections that others need for forcing.
      const answer = this.#ledgerUrls().includes(url)
        ? getAndClose(url, path, signal)
        : open(url, path, signal).then(readJson);
      const body = await answer.catch((error) => {
        // A release that does not serve them knows of no later epoch.
        if (error instanceof Refusal && error.code === "unknown_path") return undefined;
        throw error;
      });
      const page = body ? decodeClosingProofs(binary(body, "closing_proofs")) : [];
      if (page.length === 0) return after;
      for (const proof of page) {
        // Otherwise a server could have us check old proofs without end.
        ensure(proof.certified.header.epoch === after++, "mismatch", "it is of another epoch");
        this.committees.learnOne(proof);
      }
    }
  }
}

/** For a wait that began then, and has ended in failure. */
function pauseAfter(beganMs: number): number {
  return Math.min(Math.max((Date.now() - beganMs) * PAUSE_PER_WAIT, BRIEFLY_MS), UNANSWERED_FOR_MS);
}

async function verifyOrLearn<T>(
  verify: () => T | Promise<T>,
  learn: () => Promise<void>,
): Promise<T> {
  try {
    return await verify();
  } catch (error) {
    if (!(error instanceof ProofError && error.mayNeedClosingProofs)) throw error;
    await learn();
    return verify();
  }
}
