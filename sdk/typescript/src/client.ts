import { Feed, type FeedEvent, type FollowOptions } from "./feed.js";
import { about, binary, type Key, open, pathOf, readJson } from "./http.js";
import { type Answer, Members } from "./members.js";
import type { Committee } from "./proof/committee.js";
import { type Preconfirmation, verifyPreconfirmation } from "./proof/preconfirmation.js";
import type { Transaction } from "./proof/transaction.js";
import type { Code, Refusal } from "./refusal.js";

export interface ClientOptions {
  /** The members to ask, nearest first. By default all those of the committee file, shuffled. */
  memberUrls?: readonly string[];
  /** How long to wait for one member before also asking the next. By default 500 ms. */
  hedgeAfterMs?: number;
}

export interface CallOptions {
  /** When to give up. By default after 30 s. */
  timeoutMs?: number;
  /** Makes the call throw. What was already sent may still be sequenced. */
  signal?: AbortSignal;
}

export const DEFAULT_TIMEOUT_MS = 30_000;

export type Outcome =
  /** It has a position, and this verified proof of it. */
  | { readonly status: "confirmed"; readonly preconfirmation: Preconfirmation }
  /** f+1 members gave one final refusal, or every member asked refused until time ran out. */
  | { readonly status: "refused"; readonly refusal: Refusal }
  /** It may have a position, or get one. Submit the same transaction again. */
  | { readonly status: "unknown"; readonly refusal: Refusal };

/** Talks to a committee, and believes no one member. */
export class Client {
  readonly #members: Members;

  constructor(
    readonly committee: Committee,
    options: ClientOptions = {},
  ) {
    const urls = options.memberUrls ?? shuffled(committee.members.map(({ url }) => url));
    this.#members = new Members(urls, committee.maxFaulty, options.hedgeAfterMs ?? 500);
  }

  /** Submits a transaction. To submit the same one again is always safe. */
  async submit(transaction: Transaction, options: CallOptions = {}): Promise<Outcome> {
    const request = (url: string, signal: AbortSignal) =>
      open(url, "/v1/transactions", signal, transaction);
    const answer = await this.#ask(transaction.id, request, [], options);
    if (answer.status !== "answered") return answer;
    return { status: "confirmed", preconfirmation: answer.value };
  }

  /**
   * The pre-confirmation of an id or a position, or `undefined` if f+1 members know of none yet.
   * Throws a `Refusal` if they cannot say, such as `pruned`, `void` or `unreachable`.
   */
  async lookup(key: Key, options: CallOptions = {}): Promise<Preconfirmation | undefined> {
    const path = pathOf(key);
    const request = (url: string, signal: AbortSignal) => open(url, path, signal);
    const answer = await this.#ask(key, request, ["not_found", "pruned"], options);
    if (answer.status === "answered") return answer.value;
    if (answer.refusal.code === "not_found") return undefined;
    throw answer.refusal;
  }

  /**
   * The certified log, without gaps or repeats, for as long as it is read. It changes member by
   * itself. It throws only a `ForkError`, or the refusal `pruned`.
   */
  follow(options: FollowOptions = {}): AsyncGenerator<FeedEvent, void> {
    return new Feed(this.committee, this.#members, options).events();
  }

  #ask(
    key: Key,
    request: (url: string, signal: AbortSignal) => Promise<Response>,
    alsoFinal: readonly Code[],
    { timeoutMs = DEFAULT_TIMEOUT_MS, signal }: CallOptions,
  ): Promise<Answer<Preconfirmation>> {
    return this.#members.ask({
      call: async (url, signal) => {
        const file = binary(await readJson(await request(url, signal)), "preconfirmation");
        return about(key, verifyPreconfirmation(this.committee, file));
      },
      isFinal: ({ code, retry }) => retry === "never" || alsoFinal.includes(code),
      timeoutMs,
      signal,
    });
  }
}

/** So that clients spread over the members. */
function shuffled<T>(items: readonly T[]): T[] {
  const ranked = items.map((item) => ({ item, rank: Math.random() }));
  return ranked.sort((a, b) => a.rank - b.rank).map(({ item }) => item);
}
