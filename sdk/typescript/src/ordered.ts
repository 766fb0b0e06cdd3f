// A stream of transactions that get their positions in order, or not at all.
//
// All that is unconfirmed goes to one member, in order. When the oldest, the *head*, is refused or
// late there, all of it goes to another (go-back-N).
//
// The order rests on two rules, and on no member. A transaction that is signed to follow the one
// before it may be sent at once, as the committee enforces that order. Any other is held back until
// it is the head. And a stream never skips a transaction, since whoever has seen that one could
// submit it behind the later ones: if one ends unconfirmed, the stream is *broken*.

import { expectTransaction } from "./arguments.js";
import type { Outcome } from "./client.js";
import { backoffMs, IN_DOUBT, type Members, NEVER_TAKEN, noAnswer } from "./members.js";
import type { Committee } from "./proof/committee.js";
import type { Preconfirmation } from "./proof/preconfirmation.js";
import { ID_BYTES, type Transaction } from "./proof/transaction.js";
import { asRefusal, isFinal, Refusal } from "./refusal.js";
import { defaultLifetimeMs, draft, payloadBytes, RemoteSender, type Sender } from "./sender.js";
import type { Slots } from "./slots.js";
import { Streamed } from "./streamed.js";
import type { Call } from "./transport.js";

const TICK_MS = 20;
/** What a member is still offered after refusals have halved the window. It doubles in one wait. */
const MIN_WINDOW = 64;
/**
 * Each member that is late doubles the wait for the next, up to this many times `hedgeAfterMs`, so a
 * committee that is slow as a whole is not sent everything over and over.
 */
const MAX_PATIENCE = 4;
const PATIENCE_LASTS_MS = 10_000;
/** A stream that signs more often than this cannot wait for each confirmation in turn. */
const BUSY_MS = 100;

export interface StreamOptions {
  /** How long what it signs stays valid. By default a minute, or half the network's limit. */
  lifetimeMs?: number;
  /** When to give a transaction up, from its `submit`. That breaks the stream. By default 30 s. */
  timeoutMs?: number;
}

/** What a stream needs of its client. */
export interface Carrier {
  readonly committee: Committee;
  readonly members: Members;
  readonly slots: Slots;
  call(url: string, transaction: Transaction, onSilence: () => void): Call<Preconfirmation>;
  /** The most to send a member at once. */
  readonly maxInFlight: number;
  /** Whether a call now would reach this member after all earlier ones. */
  keepsOrder(url: string): boolean;
}

/** One transaction of a stream, until it has its outcome. */
interface Item {
  readonly transaction: Transaction;
  readonly namesPrevious: boolean;
  readonly deadlineMs: number;
  /** By member. A member that was left keeps its copy, and its confirmation still counts. */
  readonly open: Map<string, Call<Preconfirmation>>;
  readonly resolve: (outcome: Outcome) => void;
  next?: Item;
  sentMs: number;
  hasEnded: boolean;
  doubt?: Refusal;
  refusals?: Map<string, Refusal>;
}

/**
 * Made by `Client.stream`. The log has its transactions in the order submitted, with no gaps.
 *
 * Each is tried until it is confirmed, or until the timeout. If one ends unconfirmed, the stream is
 * broken: all later ones end at once, and nothing more is sent.
 */
export class OrderedStream {
  readonly #carrier: Carrier;
  readonly #sender: Sender | RemoteSender;
  readonly #lifetimeMs: number;
  readonly #timeoutMs: number;
  #isBroken = false;
  #lastSigned: Transaction | undefined;
  #lastSignedMs = 0;
  // A linked list. Those before `#unsent`, `#sentCount` of them, have gone to `#url`.
  #head: Item | undefined;
  #unsent: Item | undefined;
  #tail: Item | undefined;
  #sentCount = 0;
  #url: string | undefined;
  /** Whether `#url` has refused one, so that it would refuse all later ones too. */
  #hasGap = false;
  /** Whether it left the last member for being silent or late, or while it was probing. */
  #isHedging = false;
  /** Whether `#url` has confirmed nothing since then. It may be as silent as the last. */
  #isProbing = false;
  #window = Infinity;
  readonly #askAgainMs = new Map<string, number>();
  /** How many members it has left since its last confirmation. */
  #leaves = 0;
  #patience = 1;
  #lateMs = -Infinity;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    carrier: Carrier,
    sender: Sender | RemoteSender,
    timeoutMs: number,
    lifetimeMs?: number,
  ) {
    this.#carrier = carrier;
    this.#sender = sender;
    this.#timeoutMs = timeoutMs;
    this.#lifetimeMs = lifetimeMs ?? defaultLifetimeMs(carrier.committee);
    const limitMs = carrier.committee.parameters.maxLifetimeMs;
    if (!(this.#lifetimeMs >= 1 && this.#lifetimeMs <= limitMs)) {
      throw new RangeError(`lifetimeMs must be from 1 to ${limitMs}`);
    }
  }

  /** Whether a transaction has ended unconfirmed, so that nothing more will be sent. */
  get isBroken(): boolean {
    return this.#isBroken;
  }

  /**
   * Signs the next transaction, as committee-only. Submit all that you sign, in that order. It names
   * the one before, unless that would cost it more than half of its lifetime, or the payload has no
   * room for the id. With a lifetime under 2 s, a busy stream's transactions may expire up to a second
   * later, so that they can be named.
   */
  sign(payload: Uint8Array | string): Transaction {
    if (this.#sender instanceof RemoteSender) {
      throw new TypeError("with a RemoteSender, use `await stream.signAsync(payload)`");
    }
    return this.#sender.complete(this.#next(payload));
  }

  /**
   * `sign`, for a `RemoteSender`. The transaction takes its place in the stream at once, so many can be
   * signed together. If one fails, submit none of the later ones.
   */
  async signAsync(payload: Uint8Array | string): Promise<Transaction> {
    return this.#sender.complete(this.#next(payload));
  }

  #next(payload: Uint8Array | string): Transaction {
    const data = payloadBytes(payload);
    const [{ committee }, previous] = [this.#carrier, this.#lastSigned];
    const expiryMs = this.#nextExpiryMs(committee.parameters.maxLifetimeMs);
    const hasRoom = data.length + ID_BYTES <= committee.parameters.maxPayloadBytes;
    const lasts =
      previous && (previous.expiryMs / 1000n) * 1000n >= this.#lastSignedMs + this.#lifetimeMs / 2;
    const after = hasRoom && lasts ? previous.id : undefined;
    const options = { committeeOnly: true, after, expiryMs };
    this.#lastSigned = draft(committee, this.#sender.publicKey, data, options);
    return this.#lastSigned;
  }

  /**
   * A transaction that names the one before it goes out at once. Any other waits until all before it
   * are confirmed. `Client.ready` is the backpressure.
   */
  async submit(transaction: Transaction): Promise<Outcome> {
    expectTransaction(transaction);
    // It takes its place in the stream now, whenever its slot comes.
    const { slots } = this.#carrier;
    const slot = slots.tryAcquire() ? undefined : slots.acquire();
    const outcome = await new Promise<Outcome>((resolve) => this.#enqueue(transaction, resolve));
    if (slot) void slot.then(() => slots.release());
    else slots.release();
    return outcome;
  }

  /** Rounded down to a whole second, it is the deadline of the transaction that names it. */
  #nextExpiryMs(maxLifetimeMs: number): bigint {
    const nowMs = Date.now();
    let lifetimeMs = this.#lifetimeMs;
    if (nowMs - this.#lastSignedMs < BUSY_MS && lifetimeMs < 2000) {
      const neededMs = Math.ceil((nowMs + BUSY_MS + lifetimeMs / 2) / 1000) * 1000 - nowMs;
      lifetimeMs = Math.max(lifetimeMs, Math.min(neededMs, maxLifetimeMs / 2));
    }
    this.#lastSignedMs = nowMs;
    return BigInt(Math.floor(nowMs + lifetimeMs));
  }

  #enqueue(transaction: Transaction, resolve: (outcome: Outcome) => void): void {
    const item: Item = {
      transaction,
      namesPrevious: !!this.#tail && transaction.after === this.#tail.transaction.id,
      deadlineMs: performance.now() + this.#timeoutMs,
      open: new Map(),
      resolve,
      sentMs: Infinity,
      hasEnded: false,
    };
    if (this.#isBroken) return this.#endBehindABreak(item);
    if (this.#tail) this.#tail.next = item;
    this.#tail = item;
    this.#head ??= item;
    this.#unsent ??= item;
    this.#advance();
  }

  /** Ends the head or moves it if it must, and sends all that can follow it. */
  #advance(): void {
    for (; this.#head?.hasEnded; this.#head = this.#head.next) {
      if (this.#head === this.#unsent) this.#unsent = this.#head.next;
      else this.#sentCount -= 1;
    }
    const head = this.#head;
    if (!head) {
      clearTimeout(this.#timer);
      this.#tail = this.#url = this.#timer = undefined;
      return;
    }
    const verdict = this.#verdict(head, false);
    if (verdict) return this.#break(head, verdict);
    this.#timer ??= setTimeout(() => this.#onTick(), TICK_MS);
    if (this.#url && this.#sentCount > 0 && !head.open.has(this.#url))
      this.#leave(this.#url, "refused");
    const url = this.#url ?? this.#choose();
    if (!url) return;
    // With nothing in flight there is no gap: the refusal was of a copy that was left behind.
    this.#hasGap &&= this.#sentCount > 0;
    const window = Math.min(this.#isProbing ? MIN_WINDOW : this.#window, this.#carrier.maxInFlight);
    for (let item; (item = this.#unsent) && this.#sentCount < window; this.#sentCount += 1) {
      if (item !== head && (this.#hasGap || !(item.namesPrevious || item.hasEnded))) break;
      if (item !== head && !this.#carrier.keepsOrder(url)) break;
      if (this.#isHedging && !this.#carrier.members.mayCopy(item.open)) break;
      this.#unsent = item.next;
      if (!item.hasEnded) this.#ask(url, item, item === head);
    }
  }

  #leave(url: string, why: "refused" | "suspect"): void {
    // Only a confirmation shows that the link works. A call that stays silent ends as a refusal.
    this.#isHedging = this.#isProbing = why === "suspect" || this.#isProbing;
    this.#rest(url, why === "suspect" ? this.#carrier.members.hedgeAfterMs : 0);
    this.#carrier.members.demote(url);
    if (++this.#leaves >= this.#carrier.members.weakQuorum) this.#carrier.members.onTrouble();
    [this.#url, this.#unsent, this.#sentCount] = [undefined, this.#head, 0];
  }

  #rest(url: string, ms: number): void {
    this.#askAgainMs.set(url, Math.max(performance.now() + ms, this.#askAgainMs.get(url) ?? 0));
  }

  /** A member that was left goes last, so a quick faulty one shuts out no other. */
  #choose(): string | undefined {
    const nowMs = performance.now();
    this.#url = this.#carrier.members.urls.find((url) => (this.#askAgainMs.get(url) ?? 0) <= nowMs);
    return this.#url;
  }

  #ask(url: string, item: Item, isHead: boolean): void {
    const earlier = item.open.get(url);
    if (earlier) (earlier.cancel(), (item.doubt ??= noAnswer()));
    const call = this.#carrier.call(url, item.transaction, () => this.#onSilence(url));
    item.open.set(url, call);
    item.sentMs = performance.now();
    const isAwaited = () => item.open.get(url) === call && item.open.delete(url);
    call.result.then(
      (preconfirmation) => {
        if (!isAwaited()) return;
        this.#window += 1;
        this.#leaves = 0;
        this.#isProbing &&= url !== this.#url;
        this.#carrier.members.onConfirmed(url);
        // No restart is possible on Ethereum.
        const { committee } = this.#carrier;
        if (!committee.ledger.contract) Streamed.of(committee).add(preconfirmation);
        this.#end(item, { status: "confirmed", preconfirmation });
        this.#advance();
      },
      (error) => {
        if (!isAwaited()) return;
        call.cancel();
        this.#onRefusal(url, item, asRefusal(error), isHead);
        this.#advance();
      },
    );
  }

  #onRefusal(url: string, item: Item, refusal: Refusal, wasHead: boolean): void {
    const isInDoubt = IN_DOUBT.includes(refusal.code);
    if (isInDoubt) item.doubt = refusal;
    // It may be so, but the code counts only from more than f members.
    else if (refusal.code === "already_sequenced") item.doubt ??= noAnswer();
    if (!isInDoubt && (wasHead || refusal.code !== "out_of_order")) {
      (item.refusals ??= new Map()).set(url, refusal);
    }
    if (url !== this.#url || this.#hasGap) return;
    this.#hasGap = true;
    this.#rest(url, backoffMs(refusal));
    if (isInDoubt) return;
    this.#window = Math.max(Math.min(this.#window, this.#sentCount) >> 1, MIN_WINDOW);
  }

  #onSilence(url: string): void {
    if (url !== this.#url) return;
    this.#leave(url, "suspect");
    this.#advance();
  }

  #onTick(): void {
    const [head, nowMs, { hedgeAfterMs }] = [this.#head!, performance.now(), this.#carrier.members];
    this.#timer = undefined;
    if (nowMs >= head.deadlineMs) {
      return this.#break(head, this.#verdict(head, true) ?? unknown(head));
    }
    if (nowMs - this.#lateMs > PATIENCE_LASTS_MS) this.#patience = 1;
    if (this.#url && this.#sentCount > 0 && nowMs - head.sentMs >= this.#patience * hedgeAfterMs) {
      [this.#patience, this.#lateMs] = [Math.min(2 * this.#patience, MAX_PATIENCE), nowMs];
      this.#leave(this.#url, "suspect");
    }
    this.#advance();
  }

  /** A code counts only from more than f members. Until the timeout, it must be final. */
  #verdict(head: Item, isOver: boolean): Outcome | undefined {
    if (!head.refusals) return undefined;
    // Any number of retired members may be faulty.
    const all = this.#carrier.members.all.flatMap((url) => head.refusals?.get(url) ?? []);
    const refusal = all.find(
      (each) =>
        // Nothing of this stream was before it, so its predecessor is missing or has expired.
        (isOver || isFinal(each) || each.code === "out_of_order") &&
        all.filter(({ code }) => code === each.code).length >= this.#carrier.members.weakQuorum,
    );
    const isCertain = refusal && (NEVER_TAKEN.includes(refusal.code) || !mayBeTaken(head));
    return refusal && { status: isCertain ? "refused" : "unknown", refusal };
  }

  #break(head: Item, outcome: Outcome): void {
    this.#isBroken = true;
    this.#end(head, outcome);
    for (let item = head.next; item; item = item.next) {
      if (!item.hasEnded) this.#endBehindABreak(item);
    }
    this.#advance();
  }

  #endBehindABreak(item: Item): void {
    if (mayBeTaken(item)) return this.#end(item, unknown(item));
    const why = "An earlier transaction of its stream was not confirmed.";
    this.#end(item, { status: "refused", refusal: new Refusal("out_of_order", why) });
  }

  #end(item: Item, outcome: Outcome): void {
    for (const call of item.open.values()) call.cancel();
    item.open.clear();
    item.hasEnded = true;
    item.resolve(outcome);
  }
}

function mayBeTaken({ doubt, open }: Item): boolean {
  return doubt !== undefined || open.size > 0;
}

function unknown({ doubt }: Item): Outcome {
  return { status: "unknown", refusal: doubt ?? noAnswer() };
}
