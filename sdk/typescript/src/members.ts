// Asking a committee of which any f members may be dead, slow or lying.

import { asRefusal, type Code, Refusal } from "./refusal.js";
import { Scope, within } from "./time.js";

/** However a member answers, it is left alone for a time between these. */
const MIN_REST_MS = 250;
const MAX_REST_MS = 5_000;

/** After any of these, the member may have taken the request all the same. */
const IN_DOUBT: readonly Code[] = ["unreachable", "pending", "shutting_down", "internal"];

/** Faults of the bytes themselves. No honest member can ever have taken such a request. */
const NEVER_TAKEN: readonly Code[] = [
  "malformed",
  "oversized",
  "bad_signature",
  "wrong_network",
  "ledger_only",
];

export type Answer<T> =
  | { readonly status: "answered"; readonly value: T }
  | { readonly status: "refused" | "unknown"; readonly refusal: Refusal };

export interface Question<T> {
  /** Asks one member. It must verify what it returns. */
  call(url: string, signal: AbortSignal): Promise<T>;
  /** Whether this refusal ends the matter, once an honest member is known to have given it. */
  isFinal(refusal: Refusal): boolean;
  timeoutMs: number;
  signal: AbortSignal | undefined;
}

export class Members {
  #urls: readonly string[];
  readonly #hedgeAfterMs: number;
  /** Among so many members one is honest. A caller who names fewer has chosen to trust them. */
  readonly witnesses: number;

  constructor(urls: readonly string[], maxFaulty: number, hedgeAfterMs: number) {
    this.#urls = [...new Set(urls)];
    if (this.#urls.length === 0) throw new RangeError("there is no member to ask");
    this.#hedgeAfterMs = hedgeAfterMs;
    this.witnesses = Math.min(maxFaulty + 1, this.#urls.length);
  }

  /** The last member to answer well comes first, and the last to fail comes last. */
  get urls(): readonly string[] {
    return this.#urls;
  }

  promote(url: string): void {
    this.#urls = [url, ...this.#urls.filter((other) => other !== url)];
  }

  demote(url: string): void {
    this.#urls = [...this.#urls.filter((other) => other !== url), url];
  }

  /** Asks one member, and another whenever one refuses or is slow. Earlier calls stay open. */
  async ask<T>(question: Question<T>): Promise<Answer<T>> {
    const scope = new Scope(question.signal);
    try {
      return await new Inquiry(this, question, scope.signal).run(this.#hedgeAfterMs);
    } finally {
      scope.close();
    }
  }
}

type Reply<T> = { url: string; value: T } | { url: string; refusal: Refusal };

/** The state of one question. It has at most one call open to each member. */
class Inquiry<T> {
  /** Who may be asked, in turn, and from when. */
  readonly #waiting = new Map<string, number>();
  readonly #open = new Map<string, Promise<Reply<T>>>();
  readonly #finals: Refusal[] = [];
  #lastRefusal: Refusal | undefined;
  #doubt: Refusal | undefined;

  constructor(
    readonly members: Members,
    readonly question: Question<T>,
    readonly signal: AbortSignal,
  ) {
    members.urls.forEach((url) => this.#waiting.set(url, 0));
  }

  async run(hedgeAfterMs: number): Promise<Answer<T>> {
    const deadline = performance.now() + this.question.timeoutMs;
    while (performance.now() < deadline && this.#waiting.size + this.#open.size > 0) {
      this.signal.throwIfAborted();
      const patienceMs = this.#callNext() ? hedgeAfterMs : MIN_REST_MS;
      const waitMs = Math.min(patienceMs, deadline - performance.now());
      const reply = await within(waitMs, Promise.race(this.#open.values()));
      this.signal.throwIfAborted();
      const answer = reply && this.#hear(reply);
      if (answer) return answer;
    }
    return this.#giveUp();
  }

  get #mayBeTaken(): boolean {
    return this.#doubt !== undefined || this.#open.size > 0;
  }

  #callNext(): boolean {
    const [url] = [...this.#waiting].find(([, from]) => from <= performance.now()) ?? [];
    if (url === undefined) return false;
    this.#waiting.delete(url);
    const reply = this.question.call(url, this.signal).then(
      (value) => ({ url, value }),
      (error) => ({ url, refusal: asRefusal(error) }),
    );
    this.#open.set(url, reply);
    return true;
  }

  #hear(reply: Reply<T>): Answer<T> | undefined {
    this.#open.delete(reply.url);
    if ("value" in reply) {
      for (const slower of this.#open.keys()) this.members.demote(slower);
      this.members.promote(reply.url);
      return { status: "answered", value: reply.value };
    }
    const { url, refusal } = reply;
    if (this.question.isFinal(refusal)) {
      this.#finals.push(refusal);
      const agreeing = this.#finals.filter(({ code }) => code === refusal.code).length;
      if (agreeing < this.members.witnesses) return undefined;
      const certain = NEVER_TAKEN.includes(refusal.code) || !this.#mayBeTaken;
      return { status: certain ? "refused" : "unknown", refusal };
    }
    if (IN_DOUBT.includes(refusal.code)) this.#doubt = refusal;
    else this.#lastRefusal = refusal;
    this.members.demote(url);
    const restMs = Math.min(Math.max(refusal.retryAfterMs, MIN_REST_MS), MAX_REST_MS);
    this.#waiting.set(url, performance.now() + restMs);
    return undefined;
  }

  /** A final refusal with too few witnesses may be a lie, so it is never the answer. */
  #giveUp(): Answer<T> {
    if (this.#lastRefusal && !this.#mayBeTaken) {
      return { status: "refused", refusal: this.#lastRefusal };
    }
    const refusal = this.#doubt ?? new Refusal("pending", "No answer could be believed in time.");
    return { status: "unknown", refusal };
  }
}
