// Following the certified log: each batch once, in order, verified, from whichever member serves it.

import { DEFAULT_CHECK_EVERY_MS } from "#runtime";

import type { Epochs } from "./epochs.js";
import type { EthereumNode } from "./ethereum.js";
import { Failover } from "./failover.js";
import { binary, type Json } from "./http.js";
import type { Members } from "./members.js";
import type { Newest } from "./newest.js";
import type { Batch, Entry } from "./proof/batch.js";
import { decode, type Hex } from "./proof/codec.js";
import { ensure } from "./proof/error.js";
import { findEvidence } from "./proof/evidence.js";
import { closesEpoch, follows, type Header, readCertifiedHeader } from "./proof/header.js";
import { type FinalRound, verifyFinalRound } from "./proof/settlement.js";
import { asRefusal, Refusal } from "./refusal.js";
import { SettledElsewhere, Settlement } from "./settled.js";
import { type Line, Source } from "./source.js";
import { Scope } from "./time.js";
import type { Verifier } from "./verifier.js";
import { ForkError } from "./violation.js";
import { LedgerWatch } from "./watch.js";

const MAX_SENDERS = 100;

export interface FollowOptions {
  /** The first height to give: to resume, your last plus one. By default, the newest. */
  fromHeight?: bigint | number | string;
  // Saves the bandwidth of the batches' data; the saving was not measured. Off because most readers
  // want the transactions. Turn it on to follow only heights and log time (journal 043).
  /** Leaves `entries` empty, and the batches' data unsent. */
  headersOnly?: boolean;
  /**
   * Gives only the entries of these public keys, at most 100, each with its `preconfirmation`. Only
   * followers serve that: see `followerUrls`. A follower can leave an entry out unnoticed.
   */
  senders?: readonly Hex[];
  /**
   * How far a member may fall behind log time before another is tried beside it, by default 5 s.
   * That happens much sooner if another proves that it is ahead. Raise it if a round trip takes a second.
   */
  silenceMs?: number;
  /**
   * The least time between checks of a certificate. Batches that come in between share the next
   * check. By default 0 in Node, and 100 ms in a browser, where a check blocks the thread.
   */
  checkEveryMs?: number;
  /** Told of each member that is given up on, and why. If it throws, the feed ends with that error. */
  onFailover?: (url: string, why: Refusal) => void;
  /** Ends the feed, without an error. */
  signal?: AbortSignal;
}

export type FeedEvent =
  | { readonly type: "batch"; readonly header: Header; readonly entries: readonly Entry[] }
  /** It comes after the last batch that it settles, once its digest has matched that batch's. */
  | { readonly type: "round"; readonly round: FinalRound };

export class Feed {
  #last: Batch | undefined;
  #firstHeight: bigint | undefined;
  #round = 0n;
  readonly #settlement = new Settlement();
  readonly #watch: LedgerWatch;
  /** For the member that is being read. */
  verifier: Verifier;

  constructor(
    readonly epochs: Epochs,
    readonly members: Members,
    readonly newest: Newest,
    readonly options: FollowOptions,
    node?: EthereumNode,
  ) {
    const { senders, headersOnly } = options;
    if (senders !== undefined) checkSenders(senders);
    if (senders && headersOnly) throw new RangeError("give either senders or headersOnly");
    this.#firstHeight = wholeNumber(options.fromHeight, "fromHeight");
    this.#watch = new LedgerWatch(epochs, this.#settlement, node);
    this.verifier = epochs.verifier;
  }

  async *events(): AsyncGenerator<FeedEvent, void> {
    const scope = new Scope(this.options.signal);
    try {
      this.#firstHeight ??= await this.newest.survey(scope.signal);
      this.#watch.poll(this.members, scope.signal);
      yield* this.#fromAnyMember(scope.signal);
    } finally {
      scope.close();
    }
  }

  async *#fromAnyMember(signal: AbortSignal): AsyncGenerator<FeedEvent, void> {
    const { silenceMs = 5_000, onFailover } = this.options;
    const open = (url: string) => this.#open(url, signal);
    const failover = new Failover(this.members, this.newest, {
      silenceMs,
      signal,
      open,
      onFailover,
    });
    while (!signal.aborted) {
      for (const source of await failover.wait(this.#nextHeight)) {
        const before = this.#last;
        const failure = yield* this.#take(source, failover, signal);
        if (signal.aborted) return;
        if (this.#last !== before) failover.advance(this.#logMsSince(before));
        if (failure) failover.drop(source, failure);
      }
      this.epochs.throwIfStopped();
      this.#watch.throwIfSettledElsewhere();
    }
  }

  /** A member's rounds then prove nothing, so the feed takes them only from its own node. */
  get #isOnEthereum(): boolean {
    return this.epochs.committees.pinned.ledger.contract !== undefined;
  }

  get #nextHeight(): bigint | undefined {
    if (this.#last) return this.#last.certified.header.height + 1n;
    return this.#firstHeight === 0n ? 1n : this.#firstHeight;
  }

  #open(url: string, signal: AbortSignal): Source {
    const { headersOnly = false, checkEveryMs: everyMs = DEFAULT_CHECK_EVERY_MS } = this.options;
    const firstHeight = this.#nextHeight;
    const from = firstHeight === undefined ? "" : `&height=${firstHeight}`;
    const { senders } = this.options;
    const path =
      (senders ? `/v1/excerpts?senders=${senders}` : `/v1/feed?headers_only=${headersOnly}`) + from;
    const verifier = this.epochs.verifierOf(url);
    const parse = (body: Json) => this.#parse(url, body, verifier);
    return new Source(url, { path, firstHeight, everyMs, signal, parse });
  }

  /** Gives what has come from one member, and returns why its feed has ended, if it has. */
  async *#take(
    source: Source,
    failover: Failover,
    signal: AbortSignal,
  ): AsyncGenerator<FeedEvent, Refusal | undefined> {
    for await (const event of this.#read(source)) {
      if (event instanceof Refusal) return event;
      if (signal.aborted) break;
      this.#watch.throwIfSettledElsewhere();
      if (event.type === "batch") failover.keep(source);
      yield event;
    }
    return undefined;
  }

  /** Ends with the member's failure, if any. None of the caller's code runs here, so its errors blame no member. */
  async *#read(source: Source): AsyncGenerator<FeedEvent | Refusal, void> {
    this.verifier = this.epochs.verifierOf(source.url);
    try {
      yield* this.#verify(source.take(this.#nextHeight));
    } catch (error) {
      if (error instanceof ForkError || error instanceof SettledElsewhere) throw error;
      yield asRefusal(error);
    }
  }

  async #parse(url: string, body: Json, verifier: Verifier): Promise<Line> {
    const verifyRound = () => verifyFinalRound(verifier.committee, binary(body, "final_round"));
    const round = this.#isOnEthereum
      ? this.#watch.fromNode
      : body.type === "round"
        ? await this.epochs.verified(url, verifyRound)
        : undefined;
    const hasData = body.type === "batch" && !this.options.headersOnly;
    const data = hasData ? this.#data(body, verifier) : undefined;
    // The feed may be left before this line's turn comes.
    data?.catch(() => {});
    return { body, round, data };
  }

  async #data(body: Json, verifier: Verifier): Promise<Batch> {
    const { senders } = this.options;
    if (!senders) return verifier.batchData(binary(body, "batch"));
    const excerpt = await verifier.excerpt(binary(body, "excerpt"));
    const isAsked = excerpt.entries.every(({ transaction }) =>
      senders.includes(transaction.sender),
    );
    ensure(isAsked, "mismatch", "an entry is another sender's");
    return excerpt;
  }

  /** The very first batch makes up for any wait. */
  #logMsSince(before: Batch | undefined): number {
    if (!this.#last) return 0;
    if (!before) return Infinity;
    return Number(this.#last.certified.header.logTimeMs - before.certified.header.logTimeMs);
  }

  /**
   * A certificate can take longer to check than the next batch takes to come. But each header names
   * its parent, so in a run of headers that follow each other only the last needs checking.
   */
  async *#verify(lines: readonly Line[]): AsyncGenerator<FeedEvent, void> {
    const run: Batch[] = [];
    for (const { body, round, data } of lines) {
      if (round && round.round > this.#round) {
        yield* this.#accept(run.splice(0));
        this.#round = round.round;
        // A retired key can still sign any round that is dated early enough.
        if (!(await this.epochs.isByRetiredKey(round))) this.#settlement.addRound(round);
        yield* this.#settlement.proved();
      }
      if (body.type !== "batch") continue;
      const batch = (await data) ?? {
        certified: decode(binary(body, "certified_header"), readCertifiedHeader),
        checkpoint: new Uint8Array(),
        entries: [],
      };
      if (!this.#comesNext(batch, run.at(-1) ?? this.#last)) {
        yield* this.#accept(run);
        throw await this.#breakBefore(batch);
      }
      // Whoever has a batch of a segment knows the round that opened it, or soon will.
      if (batch.certified.header.first.round > this.#round + 1n && !this.#isOnEthereum) {
        yield* this.#accept(run);
        throw new Refusal("stalled", "The feed keeps the ledger's rounds back.");
      }
      run.push(batch);
      if (closesEpoch(batch.certified.header)) {
        yield* this.#accept(run.splice(0));
        if (data && !this.options.senders) this.epochs.committees.learnOne(batch);
      }
    }
    yield* this.#accept(run);
  }

  #comesNext({ certified: { header } }: Batch, previous: Batch | undefined): boolean {
    if (previous) return follows(header, previous.certified.header);
    return header.height === (this.#nextHeight ?? header.height);
  }

  async *#accept(run: readonly Batch[]): AsyncGenerator<FeedEvent, void> {
    const last = run.at(-1);
    if (!last) return;
    await this.verifier.certifiedHeader(last.certified.bytes);
    for (const batch of run) {
      const { certified, entries } = batch;
      this.#settlement.addHeader(certified.header);
      this.#last = batch;
      yield { type: "batch", header: certified.header, entries };
      yield* this.#settlement.proved();
    }
  }

  /** Why `batch` does not come next: the committee's fault, or only this member's. */
  async #breakBefore(batch: Batch): Promise<Error> {
    await this.verifier.certifiedHeader(batch.certified.bytes);
    const evidence = this.#last && findEvidence(this.#last, batch);
    if (evidence) return new ForkError(evidence);
    const { height } = batch.certified.header;
    return new Refusal("gap", `The feed gave height ${height} in place of ${this.#nextHeight}.`);
  }
}

export function checkSenders(senders: readonly Hex[]): void {
  const areKeys = Array.isArray(senders) && senders.every((it) => /^[0-9a-f]{64}$/.test(it));
  if (!areKeys || senders.length === 0 || senders.length > MAX_SENDERS) {
    throw new RangeError(
      `senders must list 1 to ${MAX_SENDERS} keys of 64 hex digits in lower case`,
    );
  }
}

/** A height or a time that was saved as JSON comes back as a string or a number. */
export function wholeNumber(given: FollowOptions["fromHeight"], name: string): bigint | undefined {
  if (given === undefined || given === null) return undefined;
  const isRounded = typeof given === "number" && !Number.isSafeInteger(given);
  if (isRounded || !/^\d+$/.test(String(given)) || BigInt(given) >= 2n ** 64n) {
    throw new RangeError(`${name} must be a whole number from 0 to 2 ** 64 - 1`);
  }
  return BigInt(given);
}
