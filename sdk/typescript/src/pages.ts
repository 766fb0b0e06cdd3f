// The entries of chosen senders in a span of log time, from a follower's index.

import { expectCallOptions } from "./arguments.js";
import type { Epochs } from "./epochs.js";
import { checkSenders, wholeNumber } from "./feed.js";
import { binary, type Json, open, readLargeJson } from "./http.js";
import type { Entry } from "./proof/batch.js";
import type { Hex } from "./proof/codec.js";
import { ensure } from "./proof/error.js";
import type { Header } from "./proof/header.js";
import { asRefusal, Refusal } from "./refusal.js";

/** For one page, which may have 16 MiB. */
const TIMEOUT_MS = 60_000;
/** An empty page proves no progress, so a liar could send them for ever. */
const MAX_EMPTY_PAGES = 10_000;
/** A follower whose clock is slower takes a span that has just ended to be still open. */
const CLOCK_MARGIN_MS = 2_500;
const NO_LIMIT = 2n ** 64n - 1n;

export interface FindOptions {
  /** From 1 to 100 public keys. */
  senders: readonly Hex[];
  /** The earliest log time, in Unix milliseconds. */
  sinceMs?: bigint | number | string;
  /** The log time at which to stop. It is not included. */
  untilMs?: bigint | number | string;
  /** The lowest height: to resume, the `nextHeight` of the last page that you handled. */
  fromHeight?: bigint | number | string;
  /** Ends the search, with the signal's reason as its error. */
  signal?: AbortSignal;
}

/** Its entries are verified. That it lacks none is only the follower's word. */
export interface Page {
  /** Each batch that has such entries, in order. There may be none, even if more follow. */
  readonly batches: readonly { readonly header: Header; readonly entries: readonly Entry[] }[];
  /** Where the next page, or a feed, goes on. */
  readonly nextHeight: bigint;
  /** The search has covered all log times before this. */
  readonly searchedUntilMs: bigint;
  /** Whether it has reached `untilMs`, or the time of the request if that is earlier. */
  readonly isLast: boolean;
}

export class Pages {
  readonly #options: FindOptions;
  readonly #sinceMs: bigint;
  readonly #untilMs: bigint;
  #height: bigint;

  constructor(
    readonly epochs: Epochs,
    readonly followerUrls: readonly string[],
    options: FindOptions,
  ) {
    expectCallOptions(options);
    checkSenders(options.senders);
    if (followerUrls.length === 0) {
      throw new RangeError("only followers have an index of senders: name one in followerUrls");
    }
    this.#options = options;
    this.#sinceMs = wholeNumber(options.sinceMs, "sinceMs") ?? 0n;
    this.#untilMs = wholeNumber(options.untilMs, "untilMs") ?? NO_LIMIT;
    this.#height = wholeNumber(options.fromHeight, "fromHeight") || 1n;
  }

  /** It turns to the next follower when one fails, and throws the last refusal if all do. */
  async *all(): AsyncGenerator<Page, void> {
    const urls = [...this.followerUrls];
    const hasEnded = this.#untilMs < Date.now() - CLOCK_MARGIN_MS;
    for (let failures = 0, emptyPages = 0; ;) {
      this.epochs.throwIfStopped();
      let page: Page;
      try {
        page = await this.#read(urls[0]!);
        if (page.isLast && hasEnded && page.searchedUntilMs < this.#untilMs) {
          throw new Refusal("catching_up", "The follower's log ends before the span does.");
        }
        if (emptyPages === MAX_EMPTY_PAGES && page.batches.length === 0 && !page.isLast) {
          const why = `${emptyPages} pages in a row were empty: ask for a shorter span.`;
          throw new Refusal("internal", why);
        }
      } catch (error) {
        this.#options.signal?.throwIfAborted();
        if (++failures === urls.length) throw asRefusal(error);
        urls.push(urls.shift()!);
        continue;
      }
      yield page;
      if (page.isLast) return;
      [this.#height, failures] = [page.nextHeight, 0];
      emptyPages = page.batches.length === 0 ? emptyPages + 1 : 0;
    }
  }

  async #read(url: string): Promise<Page> {
    const { senders, signal } = this.#options;
    const times = `since_ms=${this.#sinceMs}&until_ms=${this.#untilMs}`;
    const path = `/v1/entries?senders=${senders}&${times}&height=${this.#height}`;
    const limit = AbortSignal.any([AbortSignal.timeout(TIMEOUT_MS), ...(signal ? [signal] : [])]);
    const body = await readLargeJson(await open(url, path, limit));
    ensure(Array.isArray(body.excerpts), "malformed", "excerpts is not a list");
    const verifier = this.epochs.verifierOf(url);
    const verify = async (excerpt: unknown) => {
      const { certified, entries } = await verifier.excerpt(binary({ excerpt }, "excerpt"));
      // The certificate of one with no entries has not been checked.
      const isAsked = entries.every(({ transaction }) => senders.includes(transaction.sender));
      ensure(isAsked && entries.length > 0, "mismatch", "an excerpt is not of these senders");
      return { header: certified.header, entries };
    };
    const batches = await Promise.all(body.excerpts.map(verify));
    const [nextHeight, isLast] = [integer(body, "next_height"), body.is_last === true];
    const heights = [this.#height - 1n, ...batches.map(({ header }) => header.height), nextHeight];
    const isAsked =
      heights.slice(1).every((height, before) => heights[before]! < height) &&
      (isLast || nextHeight > this.#height) &&
      batches.every(
        ({ header: it }) => this.#sinceMs <= it.logTimeMs && it.logTimeMs < this.#untilMs,
      );
    ensure(isAsked, "mismatch", "the page is of other heights or times");
    const searchedUntilMs = integer(body, "searched_until_ms");
    // A page with no entries proves nothing else about whose log was searched, or how far.
    if (body.certified_header !== undefined) {
      const { header } = await verifier.certifiedHeader(binary(body, "certified_header"));
      const isReached = searchedUntilMs <= header.logTimeMs + 1n;
      ensure(isReached, "mismatch", "the page goes beyond the follower's log");
    } else if (isLast) {
      throw new Refusal("internal", "The last page has no certified header: upgrade the follower.");
    }
    return { batches, nextHeight, searchedUntilMs, isLast };
  }
}

function integer(body: Json, field: string): bigint {
  const value = body[field];
  ensure(Number.isInteger(value), "malformed", `${field} is not a whole number`);
  return BigInt(value as number);
}
