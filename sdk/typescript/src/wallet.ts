// Paying exactly once. docs/spec/wallet.md has the files and the argument.

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

import { fromHex, toHex } from "#primitives";
import { openDirectory } from "#runtime";

import { type CallOptions, type Client, DEFAULT_TIMEOUT_MS } from "./client.js";
import { Ledger } from "./ledger.js";
import { noAnswer } from "./members.js";
import { decode } from "./proof/codec.js";
import type { Committee } from "./proof/committee.js";
import { ProofError } from "./proof/error.js";
import { withJson } from "./proof/json.js";
import { hasPayload, type Paid, paidBy } from "./proof/payment.js";
import { checkSigned, readTransaction, type Transaction } from "./proof/transaction.js";
import { isFinal, Refusal } from "./refusal.js";
import type { Salts } from "./salts.js";
import { SavedProofs, UNDECIDED } from "./saved-proofs.js";
import { defaultLifetimeMs, type Sender } from "./sender.js";
import { MAX_TIMER_MS, Scope, sleep } from "./time.js";
import {
  damaged,
  type Directory,
  hasChecksum,
  type Identity,
  MARK,
  noWallet,
  REMOVED,
  WalletError,
  type WalletStore,
  withChecksum,
} from "./wallet-store.js";

export { WalletError, type WalletStore };

const MAX_KEY_BYTES = 100;
/** This many attempts are read to choose the start of a search, even after the deadline. */
const MIN_ATTEMPTS_READ = 100;
/** The wallet was copied before its first attempt, so others may have begun from the same directory. */
const UNUSED = "unused";
const MARK_TEXT = utf8ToBytes("\n");
const CANCELLED = utf8ToBytes("cancelled\n");
/** Before a refused transaction is sent again, and before the ledger is first asked for its fate. */
const PAUSE_MS = 1_000;
/** The bounds on how long `pay` leaves a transaction to the members. A change of leader takes less. */
const [LEAST_PATIENCE_MS, MOST_PATIENCE_MS] = [3_000, 15_000];
const ATTEMPT = /^((?:[0-9a-f]{2})+)\.(\d+)\.lktx$/;
const BAD_LIFETIME = "lifetimeMs must be from 1 to the network's maxLifetimeMs";

export type Payment =
  | ({ readonly status: "paid" } & Paid)
  /** It was cancelled, and can never be made under this key. */
  | { readonly status: "cancelled" }
  /** It may have been made, or may yet be. Call `pay` or `cancel` again with the same key. */
  | { readonly status: "unknown"; readonly refusal: Refusal };

export interface WalletOptions {
  /** Whom to ask for a transaction's fate. By default, the client's ledger. */
  ledger?: Ledger;
  /** How long each transaction lives. By default a minute. */
  lifetimeMs?: number;
}

/** What a call asks for. `cancel` has none. */
interface Order {
  readonly payload: Uint8Array;
  readonly isForced: boolean;
}

/** One call, and the last reason that it has been given. */
interface Call {
  readonly signal: AbortSignal;
  readonly endsMs: number;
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
  readonly #directory: Directory | undefined;
  readonly #ledger: Ledger;
  readonly #proofs: SavedProofs;
  readonly #lifetimeMs: number;

  /**
   * Makes a new wallet in `store`, and throws `exists` if that has been done. Do not call it at each
   * start: in the place of a wallet that is lost or not mounted, a new one pays every key again.
   */
  static async create(store: string | WalletStore): Promise<void> {
    let directory;
    const files = typeof store === "string" ? (directory = openDirectory(store, true)) : store;
    if (await files.read(MARK)) throw new WalletError("exists", "there is a wallet already");
    await files.create(MARK, MARK_TEXT);
    // The count shows that it has had an identity, in case that file is lost.
    await (await directory?.giveIdentity(undefined))?.count();
  }

  constructor(
    client: Client,
    sender: Sender,
    store: string | WalletStore,
    { ledger, lifetimeMs = defaultLifetimeMs(client.committee) }: WalletOptions = {},
  ) {
    if (!(Number.isSafeInteger(lifetimeMs) && lifetimeMs > 0)) throw new RangeError(BAD_LIFETIME);
    [this.#client, this.#sender, this.#lifetimeMs] = [client, sender, lifetimeMs];
    this.#store = typeof store === "string" ? (this.#directory = openDirectory(store)) : store;
    this.#ledger = ledger ?? ledgerOf(client);
    this.#proofs = new SavedProofs(this.#store, client.committees, this.#ledger.committees);
  }

  /**
   * Makes the payment that `key` names, unless it has been made. The key is yours, such as an order's
   * number, and has at most 100 bytes. With another payload it throws `key_reused`. If the members have
   * not confirmed it after half of the call's time, it is forced too, as that is impossible once it has expired.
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
    await this.#requireWallet();
    const names = new Set(await this.#store.names());
    const found = [];
    for (const name of [...names].sort()) {
      const [, stem, attempt] = ATTEMPT.exec(name) ?? [];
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
    const call = {
      signal: scope.signal,
      endsMs: performance.now() + timeoutMs,
      refusal: noAnswer(),
    };
    try {
      for (let number = 0; ; number++) {
        const [attempt, successor] = [`${stem}.${number}`, `${stem}.${number + 1}.lktx`];
        const transaction = await this.#claim(key, attempt, successor, order, call);
        if (transaction instanceof Refusal) {
          signal?.throwIfAborted();
          return { status: "unknown", refusal: transaction };
        }
        if (!transaction) return { status: "cancelled" };
        if (await this.#store.read(successor)) continue;
        const undecided = [];
        for await (const [proof, verdict] of this.#proofs.verdicts(attempt, transaction)) {
          if (!(verdict instanceof ProofError)) return withJson({ status: "paid", ...verdict });
          if (UNDECIDED.includes(verdict.code)) undecided.push(proof);
        }
        await this.#prepare(attempt, order);
        const found =
          (await this.#verifyOnline(undecided, transaction, call)) ??
          (await this.#decide(transaction, order, call));
        if (found && found !== "dead") {
          const first = await this.#proofs.save(attempt, found);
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

  /** Records what a later copy must know of a call that may get a proof (rules 9 and 10). */
  async #prepare(attempt: string, order: Order | undefined): Promise<void> {
    const identity = await this.#directory?.readIdentity();
    if (order) await identity?.count();
    if (await identity?.gapName()) await this.#store.create(`${attempt}.late`, new Uint8Array());
  }

  /** The attempt's transaction, `undefined` if it is cancelled, or why it must wait. The first caller decides. */
  async #claim(
    key: string,
    attempt: string,
    successor: string,
    order: Order | undefined,
    call: Call,
  ): Promise<Transaction | Refusal | undefined> {
    const [name, store] = [`${attempt}.lktx`, this.#store];
    // Read first, so that the attempt was written before them.
    const wasBegun = (await store.read(successor)) ?? (await store.read(`${attempt}.proof`));
    let proposed = await store.read(name);
    if (wasBegun && (!proposed || equalBytes(proposed, CANCELLED))) {
      const why = "has lost its transaction, as later files of its key show";
      throw new WalletError("damaged", `the wallet's file ${name} ${why}`);
    }
    if (!proposed) {
      await this.#requireWallet();
      const identity = this.#directory && (await this.#catchUp(this.#directory, call));
      if (identity instanceof Refusal) return identity;
      if (identity) proposed = await this.#found(identity.salts.digest(key));
      proposed ??= order ? await this.#sign(key, order, identity?.salts, call) : CANCELLED;
    }
    const saved = this.#decode(name, await store.create(name, proposed));
    if (
      order &&
      saved &&
      !(saved.sender === this.#sender.publicKey && hasPayload(saved, order.payload))
    ) {
      throw new WalletError("key_reused", "this key was first used with another payload or sender");
    }
    return saved;
  }

  /** The wallet's identity, once the directory is known to lack no payment (rule 10). */
  async #catchUp(files: Directory, { signal }: Call): Promise<Identity | Refusal> {
    const identity =
      (await files.readIdentity()) ?? (await files.giveIdentity(this.#client.committee.network));
    const copy = await identity.gapName();
    if (!copy) return identity;
    let sent;
    try {
      const gap =
        (await files.read(copy)) ??
        (await files.create(copy, await this.#measureGap(identity, signal)));
      const [, fromMs, untilMs] = /^(\d+) (\d+)\n/.exec(new TextDecoder().decode(gap)) ?? [];
      if (!fromMs || !untilMs || !hasChecksum(gap)) throw damaged(copy);
      sent = await this.#ledger.sentBy(identity.salts, BigInt(fromMs), BigInt(untilMs), signal);
    } catch (error) {
      if (!(error instanceof ProofError || signal.aborted)) unlessRefusal(error);
      const why = signal.aborted ? "has not ended yet" : `has failed (${error})`;
      return new Refusal(
        "catching_up",
        `This wallet is a copy, and its search of the log for payments that it lacks ${why}. ` +
          `Call again. Only if it surely lacks none, create the file \`${copy}.whole\` in it.`,
      );
    }
    await this.#saveFound(identity.salts, sent);
    await files.create(`${copy}.whole`, new Uint8Array());
    return identity;
  }

  async #saveFound(salts: Salts, sent: readonly Transaction[]): Promise<void> {
    const groups = new Map<string, string>();
    for (const it of sent) {
      const digest = salts.digestIn(it);
      const stem = foundStem(digest);
      groups.set(stem, `${groups.get(stem) ?? ""}${digestText(digest)} ${toHex(it.bytes)}\n`);
    }
    for (const [stem, text] of groups) {
      const lines = withChecksum(utf8ToBytes(text));
      let number = 0;
      while (!equalBytes(await this.#store.create(`${stem}.${number}`, lines), lines)) number++;
    }
  }

  /** The first transaction with this key's digest that any search has found, and that is no other wallet's. */
  async #found(digest: bigint): Promise<Uint8Array | undefined> {
    for (let number = 0; ; number++) {
      const name = `${foundStem(digest)}.${number}`;
      const saved = await this.#store.read(name);
      if (!saved) return undefined;
      if (!hasChecksum(saved)) throw damaged(name);
      const prefix = `${digestText(digest)} `;
      for (const line of new TextDecoder().decode(saved).split("\n")) {
        if (!line.startsWith(prefix)) continue;
        const found = fromHex(line.slice(prefix.length));
        if (!(await this.#store.read(UNUSED))) return found;
        if (this.#decode(name, found)?.sender === this.#sender.publicKey) return found;
      }
    }
  }

  /** The time in which the directory may lack payments. */
  async #measureGap(identity: Identity, signal: AbortSignal): Promise<Uint8Array> {
    await this.#proofs.exchangeClosings();
    // This machine's clock may be wrong, and the limit may have been raised since the copy was made.
    const presentMs = await this.#ledger.presentMs(this.#client.options.memberUrls, signal);
    const limitMs = this.#ledger.committee.parameters.maxLifetimeMs;
    const nowMs = Math.min(Math.max(Date.now(), presentMs), presentMs + limitMs);
    const wholeMs = await this.#lastWholeMs(identity, signal);
    // A time that is still far ahead is from a wrong clock, and says nothing.
    const fromMs = wholeMs > nowMs + limitMs ? 0 : Math.max(Math.min(wholeMs, nowMs) - limitMs, 0);
    // A lost attempt may have had any lifetime that the network allows.
    return withChecksum(utf8ToBytes(`${fromMs} ${nowMs + limitMs}\n`));
  }

  /**
   * The latest expiry of a payment that was proved while the directory lacked none. An earlier one only
   * lengthens the search, so it stops reading when the call ends. It records if there is none because the
   * directory was never used.
   */
  async #lastWholeMs(identity: Identity, signal: AbortSignal): Promise<number> {
    const [names, { salts }] = [new Set(await this.#store.names()), identity];
    if (![...names].some((it) => ATTEMPT.test(it))) {
      await this.#store.create(UNUSED, new Uint8Array());
    }
    let [newestMs, read] = [0, 0];
    // Before its owner removed the tally, it may have paid as an unnoticed copy.
    const origins = [...names].flatMap((it) =>
      it.startsWith(REMOVED) ? it.slice(REMOVED.length) : [],
    );
    if (origins.some((it) => !names.has(`copy.${it}.whole`))) return identity.madeMs;
    // Keys often count up, and only an attempt that is the newest so far is verified.
    for (const name of [...names].reverse()) {
      const [, stem, attempt] = ATTEMPT.exec(name) ?? [];
      // A wrong clock may have dated it, unless it was proved before the copy was made.
      if (!stem || !names.has(`${stem}.${attempt}.proof`)) continue;
      if (names.has(`${stem}.${attempt}.late`)) continue;
      if (read++ >= MIN_ATTEMPTS_READ && signal.aborted) break;
      const saved = await this.#store.read(name);
      try {
        const paid = saved && decode(saved, readTransaction);
        if (!paid || paid.expiryMs <= newestMs) continue;
        // One with another salt is from 0.2.0, which notices no copy.
        if (salts.digestIn(paid) !== salts.digest(keyOf(stem))) continue;
        newestMs = Number(checkSigned(this.#client.committee, paid).expiryMs);
      } catch (error) {
        if (!(error instanceof ProofError)) throw error;
      }
    }
    return newestMs || identity.madeMs;
  }

  /** Only in a wallet does a missing attempt show that none was made. One of 0.2.0 has no mark yet. */
  async #requireWallet(): Promise<void> {
    if (await this.#store.read(MARK)) return;
    const names = await this.#store.names();
    if (!names.some((name) => ATTEMPT.test(name))) throw noWallet("the wallet's store");
    await this.#store.create(MARK, MARK_TEXT);
  }

  async #sign(
    key: string,
    { payload, isForced }: Order,
    salts: Salts | undefined,
    { signal }: Call,
  ): Promise<Uint8Array> {
    const lasts = ({ parameters }: Committee) => this.#lifetimeMs <= parameters.maxLifetimeMs;
    const fits = (it: Committee) => payload.length <= it.parameters.maxPayloadBytes && lasts(it);
    if (!fits(this.#client.committee)) await this.#proofs.exchangeClosings();
    if (!fits(this.#client.committee)) {
      // It may have been raised. If nobody answers, nothing is signed beyond the known limit.
      const refreshing = this.#client.refreshCommittees(fits).catch(unlessRefusal);
      await Promise.race([refreshing, sleep(MAX_TIMER_MS, signal)]);
    }
    if (!lasts(this.#client.committee)) throw new RangeError(BAD_LIFETIME);
    const expiryMs = BigInt(Date.now() + this.#lifetimeMs);
    const salt = salts?.salt(key, this.#sender.publicKey, expiryMs);
    const options = { expiryMs, ledgerOnly: isForced, salt };
    return this.#sender.sign(this.#client.committee, payload, options).bytes;
  }

  #decode(name: string, saved: Uint8Array): Transaction | undefined {
    if (equalBytes(saved, CANCELLED)) return undefined;
    try {
      return checkSigned(this.#client.committee, decode(saved, readTransaction));
    } catch (error) {
      if (!(error instanceof ProofError)) throw error;
      const message = `the wallet's file ${name} is damaged, or is another network's`;
      throw new WalletError("damaged", `${message}: ${error.message}`);
    }
  }

  /** Whether the attempt has a proof that is not known to be damaged. */
  async #seemsPaid(attempt: string, saved: Uint8Array): Promise<boolean> {
    let transaction;
    try {
      transaction = this.#decode(attempt, saved);
    } catch (error) {
      if (!(error instanceof WalletError)) throw error;
    }
    if (!transaction) return !!(await this.#store.read(`${attempt}.proof`));
    for await (const [, verdict] of this.#proofs.verdicts(attempt, transaction)) {
      if (!(verdict instanceof ProofError) || UNDECIDED.includes(verdict.code)) return true;
    }
    return false;
  }

  /** For proofs that the store lacks the means to check, as one of 0.2.0 does. */
  async #verifyOnline(
    proofs: Uint8Array[],
    { id, payload, bytes }: Transaction,
    { signal }: Call,
  ): Promise<Paid | undefined> {
    const expected = { sender: null, payload, transaction: bytes };
    for (const proof of proofs) {
      try {
        const paid = await this.#ledger.verifyOwn(proof, expected, {
          signal,
          timeoutMs: LEAST_PATIENCE_MS,
        });
        if (paid.transaction.id === id) return paid;
      } catch (error) {
        if (!(error instanceof ProofError || signal.aborted)) unlessRefusal(error);
      }
    }
    return undefined;
  }

  /** Sends the transaction while it asks for its fate, until either decides or both have given up. */
  async #decide(
    transaction: Transaction,
    order: Order | undefined,
    call: Call,
  ): Promise<Paid | "dead" | undefined> {
    const scope = new Scope(call.signal);
    const run = async (work: Promise<Paid | "dead" | undefined>, isSending = false) => {
      try {
        const found = await work;
        if (found) scope.close();
        return found;
      } catch (error) {
        if (error instanceof Refusal) call.refusal = error;
        else if (!(error instanceof ProofError) && !scope.signal.aborted) throw error;
        // Nothing changes until the caller has mended its token.
        if (isSending && call.refusal.retry === "never") scope.close();
        return undefined;
      }
    };
    try {
      const isForced = order?.isForced || transaction.ledgerOnly;
      const [sent, fate] = await Promise.all([
        order && run(this.#send(transaction, isForced, call, scope.signal), true),
        run(this.#fate(transaction, order ? PAUSE_MS : 0, scope.signal)),
      ]);
      return sent ?? fate;
    } finally {
      scope.close();
    }
  }

  async #send(transaction: Transaction, isForced: boolean, call: Call, signal: AbortSignal) {
    if (isForced) return void (await this.#force(transaction, call, signal));
    const fallback = new Scope(signal);
    // The caller is told the members' refusal, and not the ledger's.
    this.#forceInTime(transaction, { ...call }, fallback.signal).catch(() => {});
    return this.#submit(transaction, call, signal).finally(fallback.close);
  }

  /** Once it has expired, it can be neither forced nor proved dead while the members are silent. */
  async #forceInTime(transaction: Transaction, call: Call, signal: AbortSignal): Promise<void> {
    const lifeMs = Number(transaction.expiryMs) - Date.now();
    if (lifeMs < PAUSE_MS) return;
    const patienceMs = Math.max((call.endsMs - performance.now()) / 2, LEAST_PATIENCE_MS);
    await sleep(Math.min(patienceMs, MOST_PATIENCE_MS, lifeMs / 2), signal);
    await this.#force(transaction, call, signal);
  }

  async #submit(transaction: Transaction, call: Call, signal: AbortSignal) {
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
      // That code may be the word of one member.
      if (outcome.refusal.code !== "already_sequenced" && isFinal(outcome.refusal))
        throw outcome.refusal;
    }
    return undefined;
  }

  async #force(transaction: Transaction, call: Call, signal: AbortSignal): Promise<void> {
    // On Ethereum that takes an account, so the call can only wait for the fate.
    if (this.#client.committee.ledger.contract) return;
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

function digestText(digest: bigint): string {
  return digest.toString(16).padStart(16, "0");
}

/** Finds are grouped, so that a search writes few files, and a payment reads few of the finds. */
function foundStem(digest: bigint): string {
  return `found.${digestText(digest)[0]}`;
}

function unlessRefusal(error: unknown): void {
  if (!(error instanceof Refusal)) throw error;
}

/** A later attempt signs it again, and the caller may have reused its array by then. */
function copyOf(payload: Uint8Array | string): Uint8Array {
  return ArrayBuffer.isView(payload) ? new Uint8Array(payload) : utf8ToBytes(payload);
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
