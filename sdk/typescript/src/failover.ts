// Choosing the member that a feed reads from, and replacing one that is silent or slow.
//
// A reader cannot tell a slow member from a slow link of its own, except by trying another member.
// So an overdue member is not left. A rival is read beside it for a short trial, and takes its place
// only by delivering the next batch first, or by sending several times as fast. A wrong suspicion
// costs some bandwidth, and never a batch that is under way.

import type { Members } from "./members.js";
import type { Newest } from "./newest.js";
import { Refusal } from "./refusal.js";
import type { Source } from "./source.js";
import { sleep, within } from "./time.js";

/** How often a feed that waits looks at its source's progress. */
const TICK_MS = 25;
/** How long a source may send no byte of a batch that another member has proved to be certified. */
const GRACE_MS = 100;
/** How often another member is asked for its newest header, and how often if the source is silent. */
const POLL_EVERY_MS = 500;
const POLL_IN_SILENCE_EVERY_MS = 125;
/** The pauses after a rival has failed, and after every member has. */
const RIVAL_PAUSE_MS = 200;
const PASS_PAUSE_MS = 500;
/** The length of a trial, as a share of `silenceMs`. */
const TRIAL_SHARE = 1 / 4;
/** To win without a whole batch, a rival must send this many times the source's bytes. */
const OUTPACE_FACTOR = 4;
/** It must also lead by a TLS record, as bytes may arrive in such pieces. */
const MIN_LEAD_BYTES = 16 << 10;

interface Settings {
  readonly silenceMs: number;
  readonly signal: AbortSignal;
  open(url: string): Source;
  onFailover?: ((url: string, why: Refusal) => void) | undefined;
}

export class Failover {
  #own: Source | undefined;
  /** `rival` is absent once it has failed. */
  #trial: { rival: Source | undefined; leftMs: number; ownBytesBefore: number } | undefined;
  #lag: Lag;
  /** The height of the newest header that each member has proved since its last turn. */
  readonly #shown = new Map<string, bigint>();
  readonly #lastTurns = new Map<string, number>();
  /** Why each member has not given the next batch, in this pass over them. */
  readonly #failures = new Map<string, Refusal>();
  #polledAtMs = performance.now();
  #reviewedAtMs = 0;

  constructor(
    readonly members: Members,
    readonly newest: Newest,
    readonly settings: Settings,
  ) {
    this.#lag = new Lag(settings.silenceMs);
  }

  /** Waits a little for the batch at `next`, and returns the sources to take lines from. */
  async wait(next: bigint | undefined): Promise<Source[]> {
    if (this.#own && !this.members.all.includes(this.#own.url)) {
      this.drop(this.#own, new Refusal("shutting_down", "It has retired."));
    }
    await this.#endPass();
    const isOwed = next !== undefined && next <= (this.newest.header?.height ?? 0n);
    this.#lag.charge(0, isOwed);
    if (this.#own) this.#reviewTrial(this.#own, next);
    const own = (this.#own ??= this.#begin(this.members.urls, next));
    this.#pollAnother();
    const sources = this.#trial?.rival ? [own, this.#trial.rival] : [own];
    const [bytesBefore, askedAtMs] = [own.receivedBytes, performance.now()];
    await within(TICK_MS, new Promise<void>((wake) => sources.forEach((it) => it.read(wake))));
    this.#lag.charge(ticksSince(askedAtMs), isOwed);
    if (own.receivedBytes > bytesBefore || own.hasLines) this.#lag.silentMs = 0;
    return sources;
  }

  /** `source` has delivered the next batch first. */
  keep(source: Source): void {
    if (this.#own && source !== this.#own) this.drop(this.#own, tooSlow());
  }

  /** The feed has advanced by this much log time. */
  advance(logMs: number): void {
    this.#lag.credit(logMs);
    this.#failures.clear();
  }

  drop(source: Source, why: Refusal): void {
    source.close();
    this.#failures.set(source.url, why);
    if (source === this.#own) {
      [this.#own, this.#trial] = [this.#trial?.rival, undefined];
      this.#lag = new Lag(this.settings.silenceMs);
      this.members.demote(source.url);
      this.settings.onFailover?.(source.url, why);
    } else if (this.#trial) {
      this.#trial.rival = undefined;
      this.#trial.leftMs = Math.min(this.#trial.leftMs, RIVAL_PAUSE_MS);
    }
  }

  /** Keeps a trial going for as long as the source is overdue. */
  #reviewTrial(own: Source, next: bigint | undefined): void {
    const trial = this.#trial;
    if (trial) trial.leftMs -= ticksSince(this.#reviewedAtMs);
    this.#reviewedAtMs = performance.now();
    if (trial && trial.leftMs <= 0) {
      const ownBytes = own.receivedBytes - trial.ownBytesBefore;
      const toBeat = OUTPACE_FACTOR * ownBytes + (this.#lag.isSilent ? 0 : MIN_LEAD_BYTES);
      if (ownBytes > 0) this.#lag.rest();
      if (trial.rival) this.drop(trial.rival.receivedBytes > toBeat ? own : trial.rival, tooSlow());
      this.#trial = undefined;
    } else if (!this.#lag.isOverdue) {
      trial?.rival?.close();
      this.#trial = undefined;
    } else if (!trial && (this.#others.length > 0 || this.#lag.isSilent)) {
      // An only source is asked again, in case this connection alone is dead.
      const rival = this.#begin(this.#others.length > 0 ? this.#others : [own.url], next);
      const leftMs = this.settings.silenceMs * TRIAL_SHARE;
      this.#trial = { rival, leftMs, ownBytesBefore: own.receivedBytes };
    }
  }

  /** Members take turns. Those that have proved to have the next batch go first. */
  #begin(urls: readonly string[], next = 0n): Source {
    const rank = (url: string) =>
      (this.#failures.has(url) ? 2 : 0) + ((this.#shown.get(url) ?? 0n) < next ? 1 : 0);
    const lastTurn = (url: string) => this.#lastTurns.get(url) ?? 0;
    const url = [...urls].sort((a, b) => rank(a) - rank(b) || lastTurn(a) - lastTurn(b))[0]!;
    this.#shown.delete(url);
    this.#lastTurns.set(url, performance.now());
    return this.settings.open(url);
  }

  /** Gives up or pauses, once every member has had its turn. */
  async #endPass(): Promise<void> {
    if (this.#failures.size === 0 || (this.#own && !this.#lag.isSilent)) return;
    if (!this.#others.every((url) => this.#failures.has(url))) return;
    // Any number of retired members may be faulty.
    const failures = this.members.all.flatMap((url) => this.#failures.get(url) ?? []);
    for (const lasting of ["pruned", "unknown_path"]) {
      const refusals = failures.filter(({ code }) => code === lasting);
      if (refusals.length >= this.members.weakQuorum) throw refusals[0];
    }
    this.#failures.clear();
    this.members.onTrouble();
    await sleep(PASS_PAUSE_MS, this.settings.signal);
  }

  /** Asks a random other member how far it has got, if that is due. */
  #pollAnother(): void {
    const isSilent = this.#lag.silentMs >= POLL_IN_SILENCE_EVERY_MS;
    const nowMs = performance.now();
    if (nowMs - this.#polledAtMs < (isSilent ? POLL_IN_SILENCE_EVERY_MS : POLL_EVERY_MS)) return;
    this.#polledAtMs = nowMs;
    const url = this.#others[Math.floor(Math.random() * this.#others.length)];
    if (url === undefined) return;
    void this.newest.poll(url, this.settings.signal).then((height) => this.#shown.set(url, height));
  }

  get #others(): string[] {
    return this.members.urls.filter((url) => url !== this.#own?.url);
  }
}

/** When a source is overdue. Only waiting counts, so a slow reader is not held against it. */
class Lag {
  /** Since the last byte. */
  silentMs = 0;
  /** Since the feed last had every batch that is known to be certified. */
  #owedMs = 0;
  /** Waiting adds to it, and log time takes from it. It needs no other member's word. */
  #behindMs = 0;
  #restLeftMs = 0;

  constructor(readonly limitMs: number) {}

  get isOverdue(): boolean {
    const isBehind = this.#owedMs > this.limitMs * TRIAL_SHARE || this.#behindMs > this.limitMs;
    return this.#restLeftMs <= 0 && (isBehind || Math.min(this.silentMs, this.#owedMs) > GRACE_MS);
  }

  get isSilent(): boolean {
    return this.silentMs > this.limitMs;
  }

  charge(waitedMs: number, isOwed: boolean): void {
    this.silentMs += waitedMs;
    this.#behindMs = Math.min(this.#behindMs + waitedMs, this.limitMs * (1 + TRIAL_SHARE));
    const hasCaughtUp = this.#owedMs > 0 && !isOwed;
    this.#restLeftMs = hasCaughtUp ? 0 : this.#restLeftMs - waitedMs;
    this.#owedMs = isOwed ? this.#owedMs + waitedMs : 0;
  }

  credit(logMs: number): void {
    this.#behindMs = Math.max(this.#behindMs - logMs, 0);
  }

  /** The pause is random, or a faulty source could be fast only during trials. */
  rest(): void {
    this.#restLeftMs = this.limitMs * (0.5 + Math.random());
  }
}

/** The time since `startMs`, up to four ticks. Any longer, and it is the event loop that was blocked. */
function ticksSince(startMs: number): number {
  return Math.min(performance.now() - startMs, 4 * TICK_MS);
}

function tooSlow(): Refusal {
  return new Refusal("stalled", "The feed is silent, or falls behind.");
}
