import { openStream } from "#runtime";

import {
  expect,
  expectCallOptions,
  expectDuration,
  expectPreconfirmation,
  expectTransaction,
  expectUrl,
  expectUrls,
} from "./arguments.js";
import { Epochs } from "./epochs.js";
import { EthereumNode } from "./ethereum.js";
import { Feed, type FeedEvent, type FollowOptions } from "./feed.js";
import { about, binary, type Json, type Key, open, pathOf, readJson } from "./http.js";
import { type Answer, Members } from "./members.js";
import { Newest } from "./newest.js";
import { type Carrier, OrderedStream, type StreamOptions } from "./ordered.js";
import { type FindOptions, type Page, Pages } from "./pages.js";
import { Posts } from "./posts.js";
import { type Committee, hasBls } from "./proof/committee.js";
import { Committees, type Trusted } from "./proof/epochs.js";
import { ensure } from "./proof/error.js";
import { findEvidence } from "./proof/evidence.js";
import { asFinal, type CertificateKind } from "./proof/header.js";
import { decodePreconfirmation, type Preconfirmation, upgraded } from "./proof/preconfirmation.js";
import type { Transaction } from "./proof/transaction.js";
import { type Code, confirmedEarlier, isFinal, type Refusal } from "./refusal.js";
import type { RemoteSender, Sender } from "./sender.js";
import { Slots } from "./slots.js";
import { abortable, type Call, type Submitter, type Token } from "./transport.js";
import { SafetyViolation } from "./violation.js";

export interface ClientOptions {
  /** The members to ask, nearest first. By default all those of the newest committee, shuffled. */
  memberUrls?: readonly string[];
  /** Followers for feeds to read from, instead of the members. */
  followerUrls?: readonly string[];
  /** Where to ask for closing proofs, and feeds for the newest round. By default as in the committee file. */
  ledgerUrl?: string;
  /** On a network that settles on Ethereum: a node that you trust. Feeds give rounds only with one. */
  ethereumUrl?: string;
  /**
   * How long to wait for one member before also asking the next. By default 500 ms. Over gRPC, it is
   * a fifth of this and a round trip if the member sends no heartbeats either.
   */
  hedgeAfterMs?: number;
  /** Submissions at once. More wait their turn, before their timeout starts. By default 10,000. */
  maxInFlight?: number;
  // `final` gains evidence that names the culprits of any fork, even a whole quorum. Off because it
  // added 13 to 49 ms. Turn it on where blame matters more than that (journals 177 and 209).
  /** The kind that submissions wait for. By default `early`, which takes whichever comes first. */
  certificate?: CertificateKind;
  /** The credential to send with submissions, if members ask for one. */
  token?: Token;
  // Works behind a proxy that does not pass gRPC. Off because it has no heartbeats, and is slower in
  // bulk (journal 1043). Turn it on only if gRPC cannot get through.
  /**
   * Submits with HTTP requests, in place of a gRPC stream. It is what browsers do, and what is done
   * for a member whose URL has a path.
   */
  httpOnly?: boolean;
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
  /**
   * f+1 members gave one final refusal, or every member asked refused until time ran out.
   * It may settle all the same: ask for its fate before signing a replacement.
   */
  | { readonly status: "refused"; readonly refusal: Refusal }
  /** It may have a position, or get one. Submit the same transaction again. */
  | { readonly status: "unknown"; readonly refusal: Refusal };

/** Talks to a committee, and trusts no single member. */
export class Client {
  /** The pinned committee, and all that has been learnt since. */
  readonly committees: Committees;
  /** @internal */
  readonly options: ClientOptions;
  readonly #members: Members;
  readonly #feedSources: Members;
  readonly #epochs: Epochs;
  readonly #newest: Newest;
  readonly #token: Token | undefined;
  readonly #certificate: CertificateKind;
  readonly #submitters = new Map<string, Submitter | undefined>();
  readonly #posts = new Map<string, Posts>();
  readonly #maxInFlight: number;
  readonly #slots: Slots;

  /** It follows changes of committee. Given `Committees`, it adds what it learns to those. */
  constructor(trusted: Trusted, options: ClientOptions = {}) {
    expectClientOptions(options);
    const committees = (this.committees = Committees.from(trusted));
    const { memberUrls, followerUrls, ledgerUrl } = (this.options = options);
    const epochs = new Epochs(committees, ledgerUrl);
    this.#members = new Members(
      committees,
      ({ members }) => memberUrls ?? shuffled(members.map(({ url }) => url)),
      options.hedgeAfterMs ?? 500,
      () => memberUrls ?? epochs.suspectAChange(this.#members.all),
    );
    this.#epochs = epochs;
    this.#feedSources = followerUrls?.length
      ? new Members(committees, () => followerUrls, this.#members.hedgeAfterMs)
      : this.#members;
    this.#newest = new Newest(epochs, this.#feedSources);
    this.#token = options.token;
    this.#certificate = options.certificate ?? "early";
    this.#maxInFlight = options.maxInFlight ?? 10_000;
    this.#slots = new Slots(this.#maxInFlight);
  }

  /** The newest committee that it knows. */
  get committee(): Committee {
    return this.committees.newest;
  }

  /**
   * Asks the ledger and every member for closing proofs now. Throws a `Refusal` if none of them
   * answers, and a `ForkError` at rival ones. It waits for no more answers once `until` holds.
   */
  async refreshCommittees(until?: (newest: Committee) => boolean): Promise<Committees> {
    await this.#epochs.askEveryone(this.#members.all, until);
    return this.committees;
  }

  /**
   * Submits a transaction. To submit the same one again is always safe. Like every call, it throws
   * a `ForkError` once one epoch has two closing proofs.
   *
   * The log may have transactions in another order than they were submitted in: see `stream`.
   */
  async submit(transaction: Transaction, options: CallOptions = {}): Promise<Outcome> {
    expectTransaction(transaction);
    expectCallOptions(options);
    if (!this.#slots.tryAcquire()) await this.#slots.acquire(options.signal);
    try {
      const call = (url: string, onSilence: () => void) => this.#send(url, transaction, onSilence);
      const answer = await this.#ask(call, [], options, true);
      if (answer.status !== "answered") return answer;
      return { status: "confirmed", preconfirmation: answer.value };
    } finally {
      this.#slots.release();
    }
  }

  /** A new stream, whose transactions keep their order through any failover. */
  stream(sender: Sender | RemoteSender, options: StreamOptions = {}): OrderedStream {
    expect(typeof sender?.sign === "function", "the sender", "a Sender");
    expectCallOptions(options);
    expectDuration(options.lifetimeMs, "lifetimeMs");
    this.#epochs.watchLedger();
    this.#epochs.throwIfStopped();
    const { committees } = this;
    // HTTP requests overtake each other, and the later transactions would be refused.
    const posts = new Map<string, Posts>();
    const postsTo = (url: string) => this.#postsTo(url, posts, { inTurn: true });
    const carrier: Carrier = {
      get committee() {
        return committees.newest;
      },
      members: this.#members,
      slots: this.#slots,
      call: (url, transaction, onSilence) =>
        this.#submitterTo(url)?.submit(transaction, onSilence) ??
        this.#post(postsTo(url), transaction),
      maxInFlight: this.#maxInFlight,
      keepsOrder: (url) => this.#submitterTo(url) !== undefined || postsTo(url).keepsOrder,
    };
    const { timeoutMs = DEFAULT_TIMEOUT_MS, lifetimeMs } = options;
    return new OrderedStream(carrier, sender, timeoutMs, lifetimeMs);
  }

  /**
   * Backpressure for a loop that submits without awaiting each outcome. It waits until fewer than
   * `maxInFlight` submissions are under way, and now and then lets the event loop send and receive.
   */
  ready(): Promise<void> {
    return this.#slots.ready();
  }

  /**
   * The final pre-confirmation of an id or a position, or `undefined` if f+1 members know of none yet.
   * Throws a `Refusal` if they cannot say, such as `pruned`, `void` or `unreachable`.
   */
  async lookup(key: Key, options: CallOptions = {}): Promise<Preconfirmation | undefined> {
    expectCallOptions(options);
    const path = pathOf(key);
    const call = (url: string) => this.#request(url, path, key);
    const answer = await this.#ask(call, ["not_found", "pruned"], options);
    if (answer.status === "answered") return answer.value;
    if (answer.refusal.code === "not_found") return undefined;
    throw answer.refusal;
  }

  /**
   * The same pre-confirmation with a final certificate, from any member. Throws a `Refusal` if none
   * has one in time: `Ledger.upgrade` then does. Throws `SafetyViolation` if a member has a rival. If a
   * restart has kept its position, the result has another header.
   */
  async upgrade(held: Preconfirmation, options: CallOptions = {}): Promise<Preconfirmation> {
    expectPreconfirmation(held);
    expectCallOptions(options);
    if (held.certified.kind === "final") return held;
    const call = (url: string) => this.#request(url, pathOf(held.position), held.position);
    const answer = await this.#ask(call, ["pruned"], options);
    if (answer.status !== "answered") throw answer.refusal;
    const final = upgraded(held, asFinal(answer.value.certified));
    if (final) return final;
    if (answer.value.id === held.id) {
      // A restart keeps the position under another header, and ends the epoch (Z9).
      const hasEnded = ({ epoch }: Committee) => epoch > held.certified.header.epoch;
      if (!hasEnded(this.committee)) await this.refreshCommittees(hasEnded);
      if (hasEnded(this.committee)) return answer.value;
    }
    // Two headers that have one position cannot be on one chain.
    const certified = this.committees.rivalIn(held.certified.header.epoch, answer.value.certified);
    const rival = certified === answer.value.certified ? answer.value : { certified };
    throw new SafetyViolation(held, findEvidence(held, rival)!);
  }

  /**
   * The certified log, without gaps or repeats, for as long as it is read. It changes member by
   * itself. It throws only a `ForkError`, `SettledElsewhere`, or the refusal `pruned` or `unknown_path`.
   */
  follow(options: FollowOptions = {}): AsyncGenerator<FeedEvent, void> {
    expectCallOptions(options);
    expectDuration(options.silenceMs, "silenceMs");
    expectDuration(options.checkEveryMs, "checkEveryMs");
    this.#epochs.watchLedger();
    const node = EthereumNode.of(this.committees, this.options.ethereumUrl);
    return new Feed(this.#epochs, this.#feedSources, this.#newest, options, node).events();
  }

  /**
   * What some senders have in a span of log time, from the index of any of the `followerUrls`. A
   * follower can leave an entry out unnoticed, so absence from the pages proves nothing.
   */
  findEntries(options: FindOptions): AsyncGenerator<Page, void> {
    this.#epochs.watchLedger();
    return new Pages(this.#epochs, this.options.followerUrls ?? [], options).all();
  }

  /**
   * How far behind a reader is whose last batch has this log time. It is measured against this
   * machine's clock, or against the newest header that a member has proved to be certified if that
   * is later. So no member can make it smaller.
   */
  stalenessMs(logTimeMs: bigint): number {
    const presentMs = Math.max(Date.now(), Number(this.#newest.header?.logTimeMs ?? 0n));
    return Math.max(presentMs - Number(logTimeMs), 0);
  }

  /** Closes the gRPC connections now. Idle ones do not keep Node running, so this is optional. */
  close(): void {
    for (const submitter of this.#submitters.values()) submitter?.close();
  }

  #submitterTo(url: string): Submitter | undefined {
    if (!this.#submitters.has(url)) {
      // gRPC has no way to put a prefix before its paths.
      const streams = !this.options.httpOnly && /^https?:\/\/[^/]+\/?$/.test(url);
      const [verifier, silenceMs] = [this.#epochs.verifierOf(url), this.#members.hedgeAfterMs / 5];
      const stream = streams
        ? openStream?.(url, verifier, this.#token, silenceMs, this.#certificate)
        : undefined;
      this.#submitters.set(url, stream);
    }
    return this.#submitters.get(url);
  }

  #send(url: string, transaction: Transaction, onSilence: () => void): Call<Preconfirmation> {
    return (
      this.#submitterTo(url)?.submit(transaction, onSilence) ??
      this.#post(this.#postsTo(url, this.#posts), transaction)
    );
  }

  #postsTo(url: string, all: Map<string, Posts>, { inTurn = false } = {}): Posts {
    const isBls = () => hasBls(this.#epochs.committees.newest);
    const posts = all.get(url) ?? new Posts(url, this.#token, this.#certificate, isBls, inTurn);
    all.set(url, posts);
    return posts;
  }

  #post(posts: Posts, transaction: Transaction): Call<Preconfirmation> {
    const { url } = posts;
    return abortable(async (signal) => {
      const body = await posts.submit(transaction, signal);
      return this.#verify(url, transaction.id, this.#certificate, body).catch((error: unknown) => {
        const { header } = decodePreconfirmation(binary(body, "preconfirmation")).certified;
        throw header.epoch < this.committees.pinned.epoch ? confirmedEarlier() : error;
      });
    });
  }

  #request(url: string, path: string, key: Key): Call<Preconfirmation> {
    return abortable(async (signal) =>
      this.#verify(url, key, "final", await readJson(await open(url, path, signal))),
    );
  }

  async #verify(
    url: string,
    key: Key,
    kind: CertificateKind,
    body: Json,
  ): Promise<Preconfirmation> {
    const found = await this.#epochs
      .verifierOf(url)
      .preconfirmation(binary(body, "preconfirmation"));
    if (kind === "final") asFinal(found.certified);
    // Without it the proof is still valid, but shows nobody what was paid.
    ensure(found.transaction !== undefined, "malformed", "the transaction is left out");
    return about(key, found);
  }

  #ask(
    call: (url: string, onSilence: () => void) => Call<Preconfirmation>,
    alsoFinal: readonly Code[],
    { timeoutMs = DEFAULT_TIMEOUT_MS, signal }: CallOptions,
    isSubmission = false,
  ): Promise<Answer<Preconfirmation>> {
    this.#epochs.watchLedger();
    this.#epochs.throwIfStopped();
    return this.#members.ask({
      call,
      isFinal: (refusal) => isFinal(refusal) || alsoFinal.includes(refusal.code),
      isSubmission,
      timeoutMs,
      signal,
    });
  }
}

function expectClientOptions(options: ClientOptions): void {
  expectCallOptions(options as CallOptions);
  expectUrls(options.memberUrls, "memberUrls");
  expectUrls(options.followerUrls, "followerUrls");
  expectUrl(options.ledgerUrl, "ledgerUrl");
  expectUrl(options.ethereumUrl, "ethereumUrl");
  expectDuration(options.hedgeAfterMs, "hedgeAfterMs");
  const { maxInFlight, certificate, token } = options;
  expect(typeof (maxInFlight ?? 1) === "number", "maxInFlight", "a number");
  expect(["early", "final"].includes(certificate ?? "early"), "certificate", '"early" or "final"');
  expect(["string", "function"].includes(typeof (token ?? "")), "token", "a string or a function");
}

/** So that clients spread over the members. */
function shuffled<T>(items: readonly T[]): T[] {
  const ranked = items.map((item) => ({ item, rank: Math.random() }));
  return ranked.sort((a, b) => a.rank - b.rank).map(({ item }) => item);
}
