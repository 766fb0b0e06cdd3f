// Asking a committee of which any f members may be crashed, slow or Byzantine.

import { CopyBudget } from "./copies.js";
import type { Committee } from "./proof/committee.js";
import type { Committees } from "./proof/epochs.js";
import { asRefusal, type Code, Refusal } from "./refusal.js";
import { onAbort } from "./time.js";
import type { Call } from "./transport.js";

/** However a member answers, it is left alone for a time between these. */
const MIN_BACKOFF_MS = 250;
const MAX_BACKOFF_MS = 5_000;

/** After any of these, the member may have taken the request all the same. */
export const IN_DOUBT: readonly Code[] = [
  "unreachable",
  "pending",
  "shutting_down",
  "no_seat",
  "internal",
];

/** Faults of the bytes themselves. No honest member can ever have taken such a request. */
export const NEVER_TAKEN: readonly Code[] = [
  "malformed",
  "oversized",
  "bad_signature",
  "wrong_network",
  "ledger_only",
];

/** How long to leave a member alone after this refusal. */
export function backoffMs({ retryAfterMs }: Refusal): number {
  return Math.min(Math.max(retryAfterMs, MIN_BACKOFF_MS), MAX_BACKOFF_MS);
}

/** Not `pending`, which would claim that a member has taken the transaction. */
export function noAnswer(): Refusal {
  return new Refusal("unreachable", "No answer could be believed in time.");
}

export type Answer<T> =
  | { readonly status: "answered"; readonly value: T }
  | { readonly status: "refused" | "unknown"; readonly refusal: Refusal };

export interface Request<T> {
  /** Asks one member. It must verify what it returns. It may report the member silent. */
  call(url: string, onSilence: () => void): Call<T>;
  /** Whether this refusal ends the matter, once an honest member is known to have given it. */
  isFinal(refusal: Refusal): boolean;
  /** Whether it carries a transaction, which may be taken, and whose copies could fill the link. */
  isSubmission?: boolean;
  timeoutMs: number;
  signal: AbortSignal | undefined;
}

export class Members {
  readonly #copies = new CopyBudget();
  #committee: Committee | undefined;
  #all: readonly string[] = [];
  #urls: readonly string[] = [];

  /** `urlsOf` says whom to ask in a committee's epoch. `onTrouble` is told when f+1 have failed. */
  constructor(
    readonly committees: Committees,
    readonly urlsOf: (committee: Committee) => readonly string[],
    readonly hedgeAfterMs: number,
    readonly onTrouble: () => void = () => {},
  ) {
    if (this.urls.length === 0) throw new RangeError("there is no member to ask");
  }

  /** f+1, so one of them is honest. A caller who names fewer has chosen to trust them. */
  get weakQuorum(): number {
    return Math.min(this.committees.newest.maxFaulty + 1, this.all.length);
  }

  /** Those of the newest epoch. It is the same array for as long as that lasts. */
  get all(): readonly string[] {
    if (this.#committee !== this.committees.newest) {
      this.#committee = this.committees.newest;
      this.#all = [...new Set(this.urlsOf(this.#committee))];
      const staying = this.#urls.filter((url) => this.#all.includes(url));
      this.#urls = [...new Set([...staying, ...this.#all])];
    }
    return this.#all;
  }

  /** The last member to answer well comes first, and the last to fail comes last. */
  get urls(): readonly string[] {
    return this.all && this.#urls;
  }

  promote(url: string): void {
    if (this.#urls[0] === url || !this.all.includes(url)) return;
    this.#urls = [url, ...this.#urls.filter((other) => other !== url)];
  }

  demote(url: string): void {
    if (this.#urls.at(-1) === url || !this.all.includes(url)) return;
    this.#urls = [...this.#urls.filter((other) => other !== url), url];
  }

  /** Whether a transaction that these members have not answered may go to one more now. */
  mayCopy(holders: ReadonlyMap<string, unknown>): boolean {
    if (holders.size === 0) return true;
    return this.#copies.take([...holders.keys()], this.weakQuorum - 1, performance.now());
  }

  onConfirmed(url: string): void {
    this.#copies.onConfirmed(url, performance.now());
  }

  /** Asks one member, and another whenever one refuses or is slow. Earlier calls stay open. */
  ask<T>(request: Request<T>): Promise<Answer<T>> {
    return new Promise((resolve, reject) => {
      request.signal?.throwIfAborted();
      new HedgedRequest(this, request, resolve, reject).step();
    });
  }
}

/**
 * The state of one request, driven by replies and one timer. It has at most one call open to each
 * member. Tens of thousands are made each second, so the first call allocates little.
 */
class HedgedRequest<T> {
  /** The members in their order at the start, and how many of them have been asked. */
  #urls: readonly string[];
  #asked = 0;
  /** `Members.all` in the epoch that those are of. */
  #all: readonly string[];
  /** Who may be asked again, in turn, and from when. */
  readonly #backingOff: { url: string; untilMs: number }[] = [];
  readonly #open = new Map<string, Call<T>>();
  readonly #finals: Refusal[] = [];
  #lastRefusal: Refusal | undefined;
  #doubt: Refusal | undefined;
  readonly #deadlineMs: number;
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly #stopListening: (() => void) | undefined;

  constructor(
    readonly members: Members,
    readonly request: Request<T>,
    readonly resolve: (answer: Answer<T>) => void,
    reject: (reason: unknown) => void,
  ) {
    const { signal, timeoutMs } = request;
    [this.#all, this.#urls] = [members.all, members.urls];
    this.#deadlineMs = performance.now() + timeoutMs;
    this.#stopListening =
      signal &&
      onAbort(signal, () => {
        this.#cleanUp();
        reject(signal.reason);
      });
  }

  /** Gives up, or asks one more member and sets the timer. */
  step(): void {
    if (this.#asked >= this.members.weakQuorum) this.members.onTrouble();
    this.#followCommittee();
    const nowMs = performance.now();
    const candidates = this.#urls.length - this.#asked + this.#backingOff.length + this.#open.size;
    if (nowMs >= this.#deadlineMs || candidates === 0) return this.#end(this.#giveUp());
    const mayAsk = !this.request.isSubmission || this.members.mayCopy(this.#open);
    const url = mayAsk ? this.#nextUrl(nowMs) : undefined;
    const waitMs = mayAsk && url === undefined ? MIN_BACKOFF_MS : this.members.hedgeAfterMs;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.step(), Math.min(waitMs, this.#deadlineMs - nowMs));
    if (url === undefined) return;
    const call = this.request.call(url, () => this.#onSilence(url));
    this.#open.set(url, call);
    // A call that is no longer open belongs to a request that has ended.
    call.result.then(
      (value) => this.#open.delete(url) && this.#onAnswer(url, value),
      (error) => this.#open.delete(url) && this.#onRefusal(url, asRefusal(error), call),
    );
  }

  /** After a change of committee, the new members are asked, and earlier refusals count no more. */
  #followCommittee(answered?: string): void {
    if (this.#all === this.members.all) return;
    this.#all = this.members.all;
    this.#urls = this.members.urls.filter((url) => url !== answered && !this.#open.has(url));
    this.#asked = this.#backingOff.length = this.#finals.length = 0;
  }

  /** Those not yet asked come first, or a quick Byzantine member could keep it from the honest. */
  #nextUrl(nowMs: number): string | undefined {
    if (this.#asked < this.#urls.length) return this.#urls[this.#asked++];
    const index = this.#backingOff.findIndex(({ untilMs }) => untilMs <= nowMs);
    return index < 0 ? undefined : this.#backingOff.splice(index, 1)[0]!.url;
  }

  get #mayBeTaken(): boolean {
    return this.#doubt !== undefined || this.#open.size > 0;
  }

  #onAnswer(url: string, value: T): void {
    for (const slower of this.#open.keys()) this.members.demote(slower);
    this.members.promote(url);
    if (this.request.isSubmission) this.members.onConfirmed(url);
    this.#end({ status: "answered", value });
  }

  #onSilence(url: string): void {
    if (!this.#open.has(url)) return;
    this.members.demote(url);
    this.step();
  }

  #onRefusal(url: string, refusal: Refusal, call: Call<T>): void {
    // An answer that was too long has not been read to its end.
    call.cancel();
    this.#followCommittee(url);
    if (!this.#all.includes(url)) {
      if (IN_DOUBT.includes(refusal.code)) this.#doubt = refusal;
    } else if (this.request.isFinal(refusal)) {
      this.#finals.push(refusal);
      if (refusal.code === "already_sequenced") this.#doubt ??= noAnswer();
      const agreeing = this.#finals.filter(({ code }) => code === refusal.code).length;
      if (agreeing >= this.members.weakQuorum) {
        const certain = NEVER_TAKEN.includes(refusal.code) || !this.#mayBeTaken;
        return this.#end({ status: certain ? "refused" : "unknown", refusal });
      }
    } else {
      if (IN_DOUBT.includes(refusal.code)) this.#doubt = refusal;
      else this.#lastRefusal = refusal;
      this.members.demote(url);
      this.#backingOff.push({ url, untilMs: performance.now() + backoffMs(refusal) });
    }
    this.step();
  }

  /** A final refusal from too few members may be false, so it is never the answer. */
  #giveUp(): Answer<T> {
    // A question changes nothing, so an attempt that is still open casts no doubt on a refusal.
    const isInDoubt = this.request.isSubmission ? this.#mayBeTaken : this.#doubt !== undefined;
    if (this.#lastRefusal && !isInDoubt) {
      return { status: "refused", refusal: this.#lastRefusal };
    }
    return { status: "unknown", refusal: this.#doubt ?? noAnswer() };
  }

  #end(answer: Answer<T>): void {
    this.#cleanUp();
    this.resolve(answer);
  }

  #cleanUp(): void {
    clearTimeout(this.#timer);
    this.#stopListening?.();
    for (const call of this.#open.values()) call.cancel();
    this.#open.clear();
  }
}
