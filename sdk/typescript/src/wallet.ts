// Paying exactly once. docs/spec/wallet.md has the files and the argument.

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

import { fromHex, toHex } from "#primitives";
import { openDirectory } from "#runtime";

import { type CallOptions, type Client, DEFAULT_TIMEOUT_MS } from "./client.js";
import { Ledger } from "./ledger.js";
import { noAnswer } from "./members.js";
import { ProofError } from "./proof/error.js";
import { withJson } from "./proof/json.js";
import { hasPayload, type Paid, paidBy, verifyPayment } from "./proof/payment.js";
import { type Transaction, verifyTransaction } from "./proof/transaction.js";
import { isFinal, Refusal } from "./refusal.js";
import { defaultLifetimeMs, type Sender } from "./sender.js";
import { Scope, sleep } from "./time.js";

const MAX_KEY_BYTES = 100;
const CANCELLED = utf8ToBytes("cancelled\n");
/** Before a refused transaction is sent again, and before the ledger is first asked for its fate. */
const PAUSE_MS = 1_000;
/** These say nothing against a proof. */
const UNDECIDED = ["needs_chain", "wrong_epoch"];
const MAX_TIMER_MS = 2 ** 31 - 1;

export type Payment =
  | ({ readonly status: "paid" } & Paid)
  /** It was cancelled, and can never be made under this key. */
  | { readonly status: "cancelled" }
  /** It may have been made, or may yet be. Call `pay` or `cancel` again with the same key. */
  | { readonly status: "unknown"; readonly refusal: Refusal };

/** Where a wallet keeps its files. In Node, a directory's path stands for one. */
export interface WalletStore {
  read(name: string): Promise<Uint8Array | undefined>;
  /**
   * Stores `bytes` unless the name is taken, in one atomic step. Returns what the name then holds,
   * once that would survive a power cut.
   */
  create(name: string, bytes: Uint8Array): Promise<Uint8Array>;
  names(): Promise<string[]>;
}

export interface WalletOptions {
  /** Whom to ask for a transaction's fate. By default, the client's ledger. */
  ledger?: Ledger;
  /** How long each transaction lives. By default a minute. */
  lifetimeMs?: number;
}

export class WalletError extends Error {
  override readonly name = "WalletError";

  constructor(
    readonly code: "key_reused" | "damaged",
    message: string,
  ) {
    super(message);
  }
}

/** What a call asks for. `cancel` has none. */
interface Order {
  readonly payload: Uint8Array | string;
  readonly isForced: boolean;
}

/** One call, and the last reason that it has been given. */
interface Call {
  readonly signal: AbortSignal;
  refusal: Refusal;
}

/**
 * Makes each payment at most once, through crashes and lost answers. Any number of calls and
 * processes may share a store. After any error the payment may yet be made: use the same key again.
 */
export class Wallet {
  readonly #client: Client;
  readonly #sender: Sender;
  readonly #store: WalletStore;
  readonly #ledger: Ledger;
  readonly #lifetimeMs: number;

  constructor(
    client: Client,
    sender: Sender,
    store: string | WalletStore,
    { ledger, lifetimeMs = defaultLifetimeMs(client.committee) }: WalletOptions = {},
  ) {
    const { maxLifetimeMs } = client.committee.parameters;
    if (!(Number.isInteger(lifetimeMs) && lifetimeMs > 0 && lifetimeMs <= maxLifetimeMs)) {
      throw new RangeError("lifetimeMs must be from 1 to the network's maxLifetimeMs");
    }
    [this.#client, this.#sender, this.#lifetimeMs] = [client, sender, lifetimeMs];
    this.#store = typeof store === "string" ? openDirectory(store) : store;
    this.#ledger = ledger ?? ledgerOf(client);
  }

  /**
   * Makes the payment that `key` names, unless it has been made. The key is yours, such as an order's
   * number, and has at most 100 bytes. With another payload it throws `key_reused`.
   */
  pay(key: string, payload: Uint8Array | string, options: CallOptions = {}): Promise<Payment> {
    return this.#run(key, { payload: copyOf(payload), isForced: false }, options);
  }

  /** Like `pay`, but past the committee, even after `pay` with that key. It takes a round of the ledger. */
  async force(
    key: string,
    payload: Uint8Array | string,
    options: CallOptions = {},
  ): Promise<Payment> {
    if (this.#client.committee.ledger.contract) {
      throw new TypeError("on Ethereum, an account must send the transaction's forcingCall");
    }
    return this.#run(key, { payload: copyOf(payload), isForced: true }, options);
  }

  /**
   * Sends nothing more under `key`, and finds out whether it was paid. Only after `cancelled` is it
   * safe to pay in another way. That takes up to two rounds after the last transaction has expired.
   */
  cancel(key: string, options: CallOptions = {}): Promise<Payment> {
    return this.#run(key, undefined, options);
  }

  /** The payments that were begun, and are not known to be paid or cancelled. */
  async unfinished(): Promise<{ key: string; payload: Uint8Array }[]> {
    const names = new Set(await this.#store.names());
    const found = [];
    for (const name of [...names].sort()) {
      const [, stem, attempt] = /^((?:[0-9a-f]{2})+)\.(\d+)\.lktx$/.exec(name) ?? [];
      if (!stem || names.has(`${stem}.${Number(attempt) + 1}.lktx`)) continue;
      const saved = await this.#store.read(name);
      if (!saved || (await this.#seemsPaid(`${stem}.${attempt}`, saved))) continue;
      const transaction = this.#decode(name, saved);
      if (transaction) found.push({ key: keyOf(stem), payload: transaction.payload });
    }
    return found;
  }

  async #run(
    key: string,
    order: Order | undefined,
    { timeoutMs = DEFAULT_TIMEOUT_MS, signal }: CallOptions,
  ): Promise<Payment> {
    const stem = stemOf(key);
    signal?.throwIfAborted();
    const scope = new Scope(signal);
    const timer = setTimeout(scope.close, Math.min(timeoutMs, MAX_TIMER_MS));
    const call = { signal: scope.signal, refusal: noAnswer() };
    try {
      for (let attempt = 0; ; attempt++) {
        const transaction = await this.#claim(`${stem}.${attempt}.lktx`, order);
        if (!transaction) return { status: "cancelled" };
        if (await this.#store.read(`${stem}.${attempt + 1}.lktx`)) continue;
        const saved = await this.#savedProof(`${stem}.${attempt}`, transaction);
        if (saved) return withJson({ status: "paid", ...saved });
        const found = await this.#decide(transaction, order, call);
        if (found && found !== "dead") {
          const first = await this.#save(`${stem}.${attempt}`, found);
          return withJson({ status: "paid", ...first });
        }
        signal?.throwIfAborted();
        // If our clock says that it still lives, the clock is behind, and a new one would die too.
        const isOver = found === "dead" && (!order || transaction.expiryMs <= Date.now());
        if (!isOver) return { status: "unknown", refusal: call.refusal };
      }
    } finally {
      clearTimeout(timer);
      scope.close();
    }
  }

  /** The transaction under `name`, or `undefined` if it is cancelled. The first caller decides. */
  async #claim(name: string, order: Order | undefined): Promise<Transaction | undefined> {
    const options = {
      expiryMs: BigInt(Date.now() + this.#lifetimeMs),
      ledgerOnly: !!order?.isForced,
    };
    const ours = order && this.#sender.sign(this.#client.committee, order.payload, options);
    const transaction = this.#decode(
      name,
      await this.#store.create(name, ours?.bytes ?? CANCELLED),
    );
    if (
      ours &&
      transaction &&
      !(transaction.sender === ours.sender && hasPayload(transaction, ours.payload))
    ) {
      throw new WalletError("key_reused", "this key was first used with another payload or sender");
    }
    return transaction;
  }

  #decode(name: string, saved: Uint8Array): Transaction | undefined {
    if (saved.length === CANCELLED.length && toHex(saved) === toHex(CANCELLED)) return undefined;
    try {
      return verifyTransaction(this.#client.committee, saved);
    } catch (error) {
      if (!(error instanceof ProofError)) throw error;
      const message = `the wallet's file ${name} is damaged, or is another network's`;
      throw new WalletError("damaged", `${message}: ${error.message}`);
    }
  }

  async *#proofs(attempt: string): AsyncGenerator<Uint8Array, void> {
    for (let copy = 0, proof; (proof = await this.#store.read(proofName(attempt, copy))); copy++) {
      yield proof;
    }
  }

  #verify(proof: Uint8Array, { sender, payload, bytes }: Transaction): Paid | ProofError {
    const expected = { sender, payload, transaction: bytes };
    return orFlaw(() => verifyPayment(this.#ledger.committees, proof, expected));
  }

  /** A proof that cannot be verified offline is merely fetched again. */
  async #savedProof(attempt: string, transaction: Transaction): Promise<Paid | undefined> {
    for await (const proof of this.#proofs(attempt)) {
      const paid = this.#verify(proof, transaction);
      if (!(paid instanceof ProofError)) return paid;
    }
    return undefined;
  }

  /** Whether the attempt has a proof that is not known to be damaged. */
  async #seemsPaid(attempt: string, saved: Uint8Array): Promise<boolean> {
    for await (const proof of this.#proofs(attempt)) {
      const transaction = orFlaw(() => verifyTransaction(this.#client.committee, saved));
      if (transaction instanceof ProofError) return true;
      const paid = this.#verify(proof, transaction);
      if (!(paid instanceof ProofError) || UNDECIDED.includes(paid.code)) return true;
    }
    return false;
  }

  /** Saves a proof after any that do not verify. Another caller's may have been saved first. */
  async #save(attempt: string, ours: Paid): Promise<Paid> {
    for (let copy = 0; ; copy++) {
      const saved = await this.#store.create(proofName(attempt, copy), ours.proof);
      if (equalBytes(saved, ours.proof)) return ours;
      const first = this.#verify(saved, ours.transaction);
      if (!(first instanceof ProofError)) return first;
      // Otherwise every call would add one more that cannot be verified offline.
      if (this.#verify(ours.proof, ours.transaction) instanceof ProofError) return ours;
    }
  }

  /** Sends the transaction while it asks for its fate, until either decides or both have given up. */
  async #decide(
    transaction: Transaction,
    order: Order | undefined,
    call: Call,
  ): Promise<Paid | "dead" | undefined> {
    const scope = new Scope(call.signal);
    const run = async (work: Promise<Paid | "dead" | undefined>) => {
      try {
        const found = await work;
        if (found) scope.close();
        return found;
      } catch (error) {
        if (error instanceof Refusal) call.refusal = error;
        else if (!(error instanceof ProofError) && !scope.signal.aborted) throw error;
        // Nothing changes until the caller has mended its token.
        if (call.refusal.retry === "never") scope.close();
        return undefined;
      }
    };
    try {
      const isForced = order?.isForced || transaction.ledgerOnly;
      const [sent, fate] = await Promise.all([
        order && run(this.#send(transaction, isForced, call, scope.signal)),
        run(this.#fate(transaction, order ? PAUSE_MS : 0, scope.signal)),
      ]);
      return sent ?? fate;
    } finally {
      scope.close();
    }
  }

  async #send(transaction: Transaction, isForced: boolean, call: Call, signal: AbortSignal) {
    if (isForced) return void (await this.#force(transaction, call, signal));
    for (; !signal.aborted; await sleep(PAUSE_MS, signal)) {
      // Shorter than the call's own limit, so that the members' reason is known when that ends.
      const options = { signal, timeoutMs: DEFAULT_TIMEOUT_MS / 3 };
      const outcome = await this.#client.submit(transaction, options);
      if (outcome.status === "confirmed") {
        const { preconfirmation } = outcome;
        const { position, bytes: proof } = preconfirmation;
        return { transaction, position, proof, preconfirmation };
      }
      call.refusal = outcome.refusal;
      if (isFinal(outcome.refusal)) throw outcome.refusal;
    }
    return undefined;
  }

  async #force(transaction: Transaction, call: Call, signal: AbortSignal): Promise<void> {
    for (; !signal.aborted; await sleep(PAUSE_MS, signal)) {
      try {
        return void (await this.#ledger.force(transaction, { signal, timeoutMs: Infinity }));
      } catch (error) {
        if (!(error instanceof Refusal) || isFinal(error)) throw error;
        call.refusal = error;
      }
    }
  }

  async #fate(transaction: Transaction, afterMs: number, signal: AbortSignal) {
    await sleep(afterMs, signal);
    signal.throwIfAborted();
    const fate = await this.#ledger.waitFate(transaction, { signal });
    if (fate.status === "dead") return fate.status;
    return paidBy(transaction, fate.inclusion);
  }
}

function orFlaw<T>(verify: () => T): T | ProofError {
  try {
    return verify();
  } catch (error) {
    if (error instanceof ProofError) return error;
    throw error;
  }
}

/** A later attempt signs it again, and the caller may have reused its array by then. */
function copyOf(payload: Uint8Array | string): Uint8Array | string {
  return ArrayBuffer.isView(payload) ? new Uint8Array(payload) : payload;
}

function proofName(attempt: string, copy: number): string {
  return copy === 0 ? `${attempt}.proof` : `${attempt}.${copy}.proof`;
}

function ledgerOf({ committees, options: { ledgerUrl, ethereumUrl, memberUrls } }: Client): Ledger {
  return new Ledger(committees, ledgerUrl, { ethereumUrl, memberUrls });
}

/** Hexadecimal, so that no key can name another directory, and no two differ only in case. */
function stemOf(key: string): string {
  const stem = typeof key === "string" ? toHex(utf8ToBytes(key)) : "";
  if (stem.length === 0 || stem.length > 2 * MAX_KEY_BYTES || keyOf(stem) !== key) {
    throw new RangeError(`a payment's key must be text of 1 to ${MAX_KEY_BYTES} bytes in UTF-8`);
  }
  return stem;
}

function keyOf(stem: string): string {
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(fromHex(stem));
}
