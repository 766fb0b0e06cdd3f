// Paying an order at most once, with nothing on disk. docs/spec/wallet.md has the argument.

import { expectCallOptions } from "./arguments.js";
import { type CallOptions, type Client, DEFAULT_TIMEOUT_MS, type Outcome } from "./client.js";
import { Ledger } from "./ledger.js";
import { noAnswer } from "./members.js";
import { Order } from "./order.js";
import { ProofError } from "./proof/error.js";
import { withJson } from "./proof/json.js";
import { type Paid, paidBy } from "./proof/payment.js";
import type { Preconfirmation } from "./proof/preconfirmation.js";
import type { Transaction } from "./proof/transaction.js";
import { isFinal, Refusal } from "./refusal.js";
import { RemoteSender, Sender } from "./sender.js";
import { Slots } from "./slots.js";
import { MAX_TIMER_MS, onAbort, Scope, sleep } from "./time.js";

const UPGRADE =
  "a wallet no longer has a store or keys: use `new Wallet(client, sender).pay(new Order(...))`. " +
  'Run `larkspur wallet export DIRECTORY` first: see "Upgrading a wallet" in the changelog';
/** Before a refused attempt is sent again, and between questions about its fate. */
const PAUSE_MS = 1_000;
/** The bounds on how long `pay` leaves an attempt to the members. A change of leader takes less. */
const [LEAST_PATIENCE_MS, MOST_PATIENCE_MS] = [3_000, 15_000];
/** In an outage every open order asks for its fate. Beyond this many at once, they take turns. */
const MAX_QUESTIONS = 32;
/** Beyond it, the wallet forgets which attempts are dead, and asks again. */
const MAX_REMEMBERED_ORDERS = 100_000;

/** What has become of an order (O5). */
export type Payment =
  | ({ readonly status: "paid" } & Paid)
  /**
   * All its attempts are proved dead. Only now is it safe to pay in another way, and only if no
   * copy of the order has ever had more `tries`, or will have.
   */
  | { readonly status: "lapsed" }
  /**
   * It may have been paid, or may yet be: call again with the same order. From `retryAtMs`, which is
   * often in the past, the network takes its open attempt.
   */
  | { readonly status: "unknown"; readonly refusal: Refusal; readonly retryAtMs: number };

export interface WalletOptions {
  /** Whom to ask for an attempt's fate. By default, the client's ledger. */
  ledger?: Ledger;
}

type Goal = "pay" | "force" | "ask";
/** After "give up", nothing would change during this call. */
type Decision = Paid | "dead" | "give up";
type Step = (signal: AbortSignal) => Promise<Decision | void>;

/**
 * Pays each `Order` at most once, however many processes pay it, and wherever they crash. After any
 * error the order may yet be paid: call again with the same order.
 */
export class Wallet {
  readonly #client: Client;
  readonly #sender: Sender | RemoteSender;
  readonly #ledger: Ledger;
  readonly #questions = new Slots(MAX_QUESTIONS);
  /** How many attempts are proved dead, by the first one's id and the step. It only saves time. */
  readonly #dead = new Map<string, number>();

  constructor(client: Client, sender: Sender | RemoteSender, options: WalletOptions = {}) {
    if (typeof options !== "object" || "create" in options || "lifetimeMs" in options) {
      throw new TypeError(UPGRADE);
    }
    if (!(sender instanceof Sender || sender instanceof RemoteSender)) {
      throw new TypeError("a wallet needs a Sender or a RemoteSender");
    }
    const { ledgerUrl, ethereumUrl, memberUrls } = client.options;
    [this.#client, this.#sender] = [client, sender];
    this.#ledger =
      options.ledger ?? new Ledger(client.committees, ledgerUrl, { ethereumUrl, memberUrls });
  }

  /** @internal It only tells an older program how to upgrade. */
  static create(): never {
    throw new TypeError(UPGRADE);
  }

  /**
   * Pays the order, unless it has been paid. If the members have not confirmed an attempt after half
   * of the call's time, it is forced too, as that is impossible once it has expired (O6).
   */
  pay(order: Order, options: CallOptions = {}): Promise<Payment> {
    return this.#run(order, order?.ledgerOnly ? "force" : "pay", options);
  }

  /** Like `pay`, but past the committee at once, even after `pay`. It takes a round of the ledger. */
  force(order: Order, options: CallOptions = {}): Promise<Payment> {
    return this.#run(order, "force", options);
  }

  /** What has become of the order by now. It pays nothing, and waits for no round. */
  outcome(order: Order, options: CallOptions = {}): Promise<Payment> {
    return this.#run(order, "ask", options);
  }

  async #run(order: Order, goal: Goal, options: CallOptions): Promise<Payment> {
    this.#check(order, goal);
    expectCallOptions(options);
    const first = order.attempt(0);
    const schedule = `${first.id} ${order.stepMs}`;
    const call = new Call(this.#client, this.#ledger, this.#questions, options);
    // An attempt is signed only once all before it are proved dead (O3).
    for (let number = this.#dead.get(schedule) ?? 0; number < order.tries; number++) {
      const attempt = await call.sign(this.#sender, number ? order.attempt(number) : first);
      const decision = await call.decide(attempt, goal);
      if (decision === "give up") {
        const retryAtMs = call.opensAtMs(attempt);
        return { status: "unknown", refusal: call.refusal ?? noAnswer(), retryAtMs };
      }
      if (decision !== "dead") return withJson({ status: "paid", ...decision });
      if (this.#dead.size >= MAX_REMEMBERED_ORDERS) this.#dead.clear();
      this.#dead.set(schedule, number + 1);
    }
    return { status: "lapsed" };
  }

  #check(order: Order, goal: Goal): void {
    if (!(order instanceof Order)) {
      throw new TypeError(`give an Order, or Order.decode of a saved one. Also, ${UPGRADE}`);
    }
    const { committee } = this.#client;
    committee.checkNetwork(order.network);
    if (order.sender !== this.#sender.publicKey)
      throw new RangeError("the order is another sender's");
    if (goal === "force" && committee.ledger.contract) {
      throw new TypeError("on Ethereum, force with `larkspur pay --force`, which has an account");
    }
  }
}

/** One call of a wallet, over all the attempts that it reaches. */
class Call {
  refusal: Refusal | undefined;
  readonly #signal: AbortSignal | undefined;
  #endsMs: number;

  constructor(
    readonly client: Client,
    readonly ledger: Ledger,
    readonly questions: Slots,
    { timeoutMs = DEFAULT_TIMEOUT_MS, signal }: CallOptions,
  ) {
    signal?.throwIfAborted();
    [this.#signal, this.#endsMs] = [signal, performance.now() + timeoutMs];
  }

  get #leftMs(): number {
    return Math.min(this.#endsMs - performance.now(), MAX_TIMER_MS);
  }

  opensAtMs({ expiryMs }: Transaction): number {
    return Number(expiryMs) - this.client.committee.parameters.maxLifetimeMs;
  }

  async sign(sender: Sender | RemoteSender, attempt: Transaction): Promise<Transaction> {
    if (sender instanceof Sender) return sender.complete(attempt);
    const signed = await this.#within(() => sender.complete(attempt));
    if (!signed) throw new Error("the remote sender did not sign in time");
    return signed;
  }

  async decide(attempt: Transaction, goal: Goal): Promise<Decision> {
    const decision = await this.#pursue(attempt, goal);
    const { refusal } = this;
    if (decision !== "give up" || goal === "ask" || refusal?.retry !== "never") return decision;
    // An earlier call may have paid it. The caller still needs this refusal, and no later one.
    const found = await this.#pursue(attempt, "ask");
    this.refusal = refusal;
    return found;
  }

  #pursue(attempt: Transaction, goal: Goal): Promise<Decision> {
    if (goal === "pay") return this.#pay(attempt);
    return this.#firstOf(
      (signal) => (goal === "force" ? this.#force(attempt, signal) : this.#lookUp(attempt, signal)),
      (signal) =>
        goal === "force" ? this.#waitFate(attempt, signal) : this.#ask(attempt, false, signal),
    );
  }

  /** The ledger hears of an attempt only if the members do not simply confirm it. */
  async #pay(attempt: Transaction): Promise<Decision> {
    const [lifeMs, halfMs] = [Number(attempt.expiryMs) - Date.now(), this.#leftMs / 2];
    const patienceMs = Math.min(Math.max(halfMs, LEAST_PATIENCE_MS), MOST_PATIENCE_MS, lifeMs / 2);
    const [startMs, timeoutMs] = [performance.now(), Math.max(Math.min(patienceMs, halfMs), 0)];
    const options = { timeoutMs, signal: this.#signal };
    const first = timeoutMs > 0 ? await this.client.submit(attempt, options) : undefined;
    if (first?.status === "confirmed") return confirmed(attempt, first.preconfirmation);
    // A wait for room in flight does not count, as for any submission.
    const queuedMs = Math.max(performance.now() - startMs - timeoutMs, 0);
    this.#endsMs += queuedMs;
    // On Ethereum, forcing takes an account.
    const mayForce = lifeMs >= PAUSE_MS && !this.client.committee.ledger.contract;
    const forceInMs = startMs + queuedMs + patienceMs - performance.now();
    return this.#firstOf(
      (signal) => this.#submit(attempt, first, signal),
      (signal) => this.#waitFate(attempt, signal),
      async (signal) => (mayForce ? this.#forceIn(attempt, forceInMs, signal) : undefined),
    );
  }

  /** Runs the steps together, until one decides, all have ended, or the call's time is up. */
  async #firstOf(...steps: Step[]): Promise<Decision> {
    const race = (signal: AbortSignal) =>
      new Promise<Decision | void>((resolve, reject) => {
        const running = steps.map((step) => step(signal).then((it) => it && resolve(it)));
        Promise.all(running).then(() => resolve(), reject);
      });
    return (await this.#within(race)) ?? "give up";
  }

  /** What `work` gives, or `undefined` once the call's time is up. Either way, its signal then aborts. */
  async #within<T>(work: (signal: AbortSignal) => Promise<T>): Promise<T | undefined> {
    const scope = new Scope();
    const stopListening = this.#signal && onAbort(this.#signal, scope.close);
    try {
      this.#signal?.throwIfAborted();
      // First, so that it wins against the errors that an abort causes.
      const ended = sleep(this.#leftMs, scope.signal) as Promise<undefined>;
      const result = await Promise.race([ended, work(scope.signal)]);
      this.#signal?.throwIfAborted();
      return result;
    } finally {
      stopListening?.();
      scope.close();
    }
  }

  async #submit(attempt: Transaction, first: Outcome | undefined, signal: AbortSignal) {
    // Shorter than the call's own limit, so that the members' reason is known when that ends.
    const again = () => this.client.submit(attempt, { signal, timeoutMs: DEFAULT_TIMEOUT_MS / 3 });
    for (let outcome = first ?? (await again()); ; outcome = await again()) {
      if (outcome.status === "confirmed") return confirmed(attempt, outcome.preconfirmation);
      const next = await this.#pauseAfter(attempt, outcome.refusal, signal);
      if (next !== "send again") return next;
    }
  }

  async #force(attempt: Transaction, signal: AbortSignal) {
    for (let refusal; (refusal = await this.#forceOnce(attempt, signal));) {
      const next = await this.#pauseAfter(attempt, refusal, signal);
      if (next !== "send again") return next;
    }
    return undefined;
  }

  /** The members may still confirm it, so the ledger's refusals are not passed on. */
  async #forceIn(attempt: Transaction, waitMs: number, signal: AbortSignal): Promise<void> {
    for (await sleep(waitMs, signal); ; await sleep(PAUSE_MS, signal)) {
      const refusal = await this.#forceOnce(attempt, signal);
      if (!refusal || isFinal(refusal)) return;
    }
  }

  async #forceOnce(attempt: Transaction, signal: AbortSignal): Promise<Refusal | undefined> {
    try {
      signal.throwIfAborted();
      return void (await this.ledger.force(attempt, { signal, timeoutMs: Infinity }));
    } catch (error) {
      if (error instanceof Refusal) return error;
      throw error;
    }
  }

  async #pauseAfter(attempt: Transaction, refusal: Refusal, signal: AbortSignal) {
    this.refusal = refusal;
    // Only its fate can tell what became of it (O3).
    if (refusal.code === "expired") return undefined;
    // Sending is of no use until the caller has mended its token or its order.
    if (refusal.retry === "never") return "give up";
    await sleep(PAUSE_MS, signal);
    const isTooEarly =
      refusal.code === "lifetime_too_long" && this.opensAtMs(attempt) - Date.now() > this.#leftMs;
    return isTooEarly || signal.aborted ? "give up" : "send again";
  }

  #waitFate(attempt: Transaction, signal: AbortSignal) {
    return this.ledger.warningOfRestarts(signal, () => this.#ask(attempt, true, signal));
  }

  async #ask(attempt: Transaction, waits: boolean, signal: AbortSignal) {
    for (const options = { signal, timeoutMs: Infinity }; ; await sleep(PAUSE_MS, signal)) {
      signal.throwIfAborted();
      if (!this.questions.tryAcquire()) await this.questions.acquire(signal);
      const asking = this.ledger.fate(attempt, options).finally(() => this.questions.release());
      const fate = await this.#unlessFailed(asking);
      if (fate?.status === "settled") return paidBy(attempt, fate.inclusion);
      if (fate?.status === "dead") return fate.status;
      if (!fate || !waits) return undefined;
    }
  }

  async #lookUp(attempt: Transaction, signal: AbortSignal) {
    const found = await this.#unlessFailed(this.client.lookup(attempt.id, { signal }));
    return found && confirmed(attempt, found);
  }

  /** A failure to ask ends nothing else. On Ethereum, a client without a node cannot ask at all. */
  async #unlessFailed<T>(question: Promise<T>): Promise<T | undefined> {
    try {
      return await question;
    } catch (error) {
      if (error instanceof Refusal) this.refusal = error;
      else if (!(error instanceof ProofError)) throw error;
      return undefined;
    }
  }
}

function confirmed(transaction: Transaction, preconfirmation: Preconfirmation): Paid {
  const { position, bytes: proof } = preconfirmation;
  return { transaction, position, proof, preconfirmation };
}
