// Following the certified log: each batch once, in order, verified, from whichever member serves it.

import { DEFAULT_CHECK_EVERY_MS } from "#runtime";

import type { Epochs } from "./epochs.js";
import type { EthereumNode } from "./ethereum.js";
import { binary, type Json, open, parseJson, readLines } from "./http.js";
import type { Members } from "./members.js";
import type { Newest } from "./newest.js";
import type { Batch, Entry } from "./proof/batch.js";
import { decode } from "./proof/codec.js";
import { findEvidence } from "./proof/evidence.js";
import { closesEpoch, follows, type Header, readCertifiedHeader } from "./proof/header.js";
import { type FinalRound, verifyFinalRound } from "./proof/settlement.js";
import { asRefusal, Refusal, refusalIn } from "./refusal.js";
import { SettledElsewhere, Settlement } from "./settled.js";
import { Scope, sleep, within } from "./time.js";
import type { HttpResponse } from "./transport.js";
import type { Verifier } from "./verifier.js";
import { ForkError } from "./violation.js";
import { LedgerWatch } from "./watch.js";

/** How much may be read ahead to share one check of a certificate. */
const MAX_RUN_LINES = 256;
const MAX_RUN_CHARS = 4 << 20;
/** The pause after every member has been tried. */
const PAUSE_MS = 500;
/** The most that the time limits are stretched, when the slow link may be our own. */
const MAX_STRETCH = 16;

export interface FollowOptions {
  /** The first height to give: to resume, your last plus one. By default, the newest. */
  fromHeight?: bigint;
  // Saves the bandwidth of the batches' data; the saving was not measured. Off because most readers
  // want the transactions. Turn it on to follow only heights and log time (journal 043).
  /** Leaves `entries` empty, and the batches' data unsent. */
  headersOnly?: boolean;
  /**
   * How long a member may send no batch, or how far it may fall behind log time while we wait for
   * it, before another is tried. By default 5 s. It has a quarter of this to deliver a batch that
   * another member has proved to be certified.
   */
  silenceMs?: number;
  /**
   * The least time between checks of a certificate. Batches that come in between share the next
   * check. By default 0 in Node, and 100 ms in a browser, where a check blocks the thread.
   */
  checkEveryMs?: number;
  /** Told of each member that is given up on, and why. */
  onFailover?: (url: string, why: Refusal) => void;
  /** Ends the feed, without an error. */
  signal?: AbortSignal;
}

export type FeedEvent =
  | { readonly type: "batch"; readonly header: Header; readonly entries: readonly Entry[] }
  /** It comes after the last batch that it settles, once its digest has matched that batch's. */
  | { readonly type: "round"; readonly round: FinalRound };

/** A line of a feed, and the round that it holds, if it holds one, verified. */
interface Line {
  readonly body: Json;
  readonly round: FinalRound | undefined;
  /** The check of a batch's data, which runs while the next lines are read. */
  readonly data: Promise<Batch> | undefined;
  readonly chars: number;
}

export class Feed {
  #last: Batch | undefined;
  #firstHeight: bigint | undefined;
  #round = 0n;
  /** How many members have run out of time since the last batch. */
  #timeouts = 0;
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
    this.#watch = new LedgerWatch(epochs, this.#settlement, node);
    this.verifier = epochs.verifier;
  }

  async *events(): AsyncGenerator<FeedEvent, void> {
    const scope = new Scope(this.options.signal);
    try {
      this.#firstHeight = this.options.fromHeight ?? (await this.newest.survey(scope.signal));
      this.newest.poll(scope.signal);
      this.#watch.poll(this.members, scope.signal);
      yield* this.#fromAnyMember();
    } finally {
      scope.close();
    }
  }

  async *#fromAnyMember(): AsyncGenerator<FeedEvent, void> {
    const { signal, onFailover } = this.options;
    while (!signal?.aborted) {
      const before = this.#last;
      const pruned = [];
      for (const url of this.members.urls) {
        if (!this.members.all.includes(url)) continue;
        const why = yield* this.#fromMember(url);
        if (signal?.aborted) return;
        this.epochs.throwIfStopped();
        this.#watch.throwIfSettledElsewhere();
        this.members.demote(url);
        onFailover?.(url, why);
        if (why.code === "pruned") pruned.push(why);
      }
      if (this.#last === before && pruned.length >= this.members.weakQuorum) throw pruned[0];
      if (this.#last === before) this.members.onTrouble();
      await sleep(PAUSE_MS, signal);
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

  /**
   * One of any f+1 members is honest. If that many run out of time, the batch may be too large for
   * our own link, so the limits double until it has come.
   */
  get #stretch(): number {
    return Math.min(2 ** Math.floor(this.#timeouts / this.members.weakQuorum), MAX_STRETCH);
  }

  /** Gives what one member has, and returns why that ended. */
  async *#fromMember(url: string): AsyncGenerator<FeedEvent, Refusal> {
    const {
      headersOnly = false,
      silenceMs = 5_000,
      checkEveryMs = DEFAULT_CHECK_EVERY_MS,
      signal,
    } = this.options;
    const from = this.#nextHeight === undefined ? "" : `&height=${this.#nextHeight}`;
    const scope = new Scope(signal);
    this.verifier = this.epochs.verifierOf(url);
    try {
      const opening = open(url, `/v1/feed?headers_only=${headersOnly}${from}`, scope.signal);
      const lag = new Lag(silenceMs);
      const wait = <T>(work: (timeoutMs: number) => Promise<T>) =>
        lag.wait(this.#nextHeight, this.newest.header?.height ?? 0n, this.#stretch, work);
      const response = await wait((timeoutMs) => within(timeoutMs, opening));
      const source = response && new Source(this.#parse(response), checkEveryMs);
      while (source) {
        const before = this.#last;
        const lines = await wait((timeoutMs) => source.take(timeoutMs));
        if (!lines) break;
        for await (const event of this.#verify(lines)) {
          scope.signal.throwIfAborted();
          this.#watch.throwIfSettledElsewhere();
          yield event;
        }
        lag.credit(this.#logMsSince(before));
        if (!this.members.all.includes(url)) return new Refusal("shutting_down", "It has retired.");
      }
      this.#timeouts++;
      return new Refusal("stalled", "The feed is silent, or falls behind.");
    } catch (error) {
      if (error instanceof ForkError || error instanceof SettledElsewhere) throw error;
      return asRefusal(error);
    } finally {
      scope.close();
    }
  }

  /** The work that needs no batch is done here, so that the time it takes is the member's. */
  async *#parse(response: HttpResponse): AsyncGenerator<Line, void> {
    for await (const text of readLines(response)) {
      const body = parseJson(text);
      if (body.type === "error") throw refusalIn(body);
      const round = this.#isOnEthereum
        ? this.#watch.fromNode
        : body.type === "round"
          ? verifyFinalRound(this.verifier.committee, binary(body, "final_round"))
          : undefined;
      const hasData = body.type === "batch" && !this.options.headersOnly;
      const data = hasData ? this.verifier.batchData(binary(body, "batch")) : undefined;
      // The feed may be left before this line's turn comes.
      data?.catch(() => {});
      yield { body, round, data, chars: text.length };
    }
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
        this.#settlement.addRound(round);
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
        if (data) this.epochs.committees.learnOne(batch);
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
    this.#last = last;
    this.#timeouts = 0;
    for (const { certified, entries } of run) {
      this.#settlement.addHeader(certified.header);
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

/**
 * How long to wait for one member. It must keep pace with log time, and soon deliver any batch that
 * another has proved to be certified. Only waiting counts, so a slow reader is not held against it.
 */
class Lag {
  #paceLeftMs: number;
  /** A certified height that the feed lacks, and the time left to deliver it. */
  #target: { height: bigint; leftMs: number } | undefined;

  constructor(readonly limitMs: number) {
    this.#paceLeftMs = limitMs;
  }

  /** Runs `work` with `stretch` times the time that is left, or gives `undefined` if none is. */
  async wait<T>(
    next: bigint | undefined,
    certified: bigint,
    stretch: number,
    work: (timeoutMs: number) => Promise<T>,
  ): Promise<T | undefined> {
    if (next !== undefined && next > (this.#target?.height ?? 0n)) {
      const leftMs = this.limitMs / 4;
      this.#target = next <= certified ? { height: certified, leftMs } : undefined;
    }
    const leftMs = Math.min(this.#paceLeftMs, this.#target?.leftMs ?? Infinity);
    if (leftMs <= 0) return undefined;
    const start = performance.now();
    const result = await work(leftMs * stretch);
    const waitedMs = (performance.now() - start) / stretch;
    this.#paceLeftMs -= waitedMs;
    if (this.#target) this.#target.leftMs -= waitedMs;
    return result;
  }

  credit(logMs: number): void {
    this.#paceLeftMs = Math.min(this.#paceLeftMs + logMs, this.limitMs);
  }
}

/** Hands lines over in groups: all that have arrived, and no sooner than `everyMs` after the last. */
class Source {
  /** The read that was under way when the last group was handed over. It never rejects. */
  #next: Promise<Line | Refusal> | undefined;

  #dueAt = 0;

  constructor(
    readonly lines: AsyncGenerator<Line, void>,
    readonly everyMs: number,
  ) {}

  /** Gives no lines if none comes within `timeoutMs`. Throws once the feed has ended. */
  async take(timeoutMs: number): Promise<Line[]> {
    const group = [];
    for (let chars = 0; group.length < MAX_RUN_LINES && chars < MAX_RUN_CHARS;) {
      this.#next ??= this.lines
        .next()
        .then(({ value }) => value ?? new Refusal("unreachable", "The feed ended."), asRefusal);
      const waitMs: number =
        group.length === 0 ? timeoutMs : Math.max(this.#dueAt - performance.now(), 0);
      const line: Line | Refusal | undefined = await within(waitMs, this.#next);
      if (line instanceof Refusal && group.length === 0) throw line;
      if (!line || line instanceof Refusal) break;
      this.#next = undefined;
      group.push(line);
      chars += line.chars;
    }
    this.#dueAt = performance.now() + this.everyMs;
    return group;
  }
}
