// One member's gRPC `Submit` stream, shared by all of a client's submissions.

import { decode } from "../proof/codec.js";
import { ensure } from "../proof/error.js";
import { type CertificateKind, readCertifiedHeader, readConfirmedHeader } from "../proof/header.js";
import { type Preconfirmation, preconfirmationOf } from "../proof/preconfirmation.js";
import { checkSlot, type Transaction } from "../proof/transaction.js";
import { asRefusal, confirmedEarlier, Refusal } from "../refusal.js";
import { isSignedHere } from "../sender.js";
import { nextTurn } from "../time.js";
import {
  authorization,
  type Call,
  currentToken,
  type Submitter,
  type Token,
} from "../transport.js";
import type { Verifier } from "../verifier.js";
import { type GrpcCall, GrpcConnection } from "./grpc.js";
import { SilenceDetector, TICK_MS } from "./silence.js";
import { type Confirmed, decodeResponse, encodeRequest } from "./wire.js";

/** A member answers only whole requests, so on a slow link a larger one would make it look silent. */
const REQUEST_BYTES = 64 << 10;
/** Confirmations are verified in slices, so that handing one over takes only milliseconds. */
const ENTRIES_PER_CHECK = 256;
/** With this many slices being verified, the stream is not read. */
const MAX_CHECKS = 8;
/** A stream's timers keep Node running, so one that nobody waits on is ended after this long. */
const IDLE_MS = 200;
/**
 * The least time between two connections to a member. Meanwhile, calls fail as the last one did. It
 * is below the back-off of a request, so a request's own retry always finds it over.
 */
const RECONNECT_MS = 200;

export class GrpcSubmitter implements Submitter {
  /** Members share their capacity among connections, so each client has its own. */
  #connection: GrpcConnection | undefined;
  #reconnectAtMs = 0;
  #stream: Stream | undefined;
  readonly #silence: SilenceDetector;

  constructor(
    readonly url: string,
    readonly verifier: Verifier,
    readonly token: Token | undefined,
    silenceMs: number,
    readonly certificate: CertificateKind,
  ) {
    this.#silence = new SilenceDetector(silenceMs);
  }

  submit(transaction: Transaction, onSilence: () => void): Call<Preconfirmation> {
    if (!this.#stream || this.#stream.ended) {
      const token = () => currentToken(this.token, this.url);
      this.#stream = new Stream(this.verifier, this.certificate, this.#silence, token, this.#open);
    }
    return this.#stream.submit(transaction, onSilence);
  }

  close(): void {
    this.#stream?.end(new Refusal("unreachable", "The client was closed."));
    this.#connection?.close();
    this.#connection = undefined;
  }

  readonly #open: Open = (token, onMessage) => {
    const nowMs = performance.now();
    if (!this.#connection || (!this.#connection.isOpen && nowMs >= this.#reconnectAtMs)) {
      this.#connection?.close();
      this.#connection = new GrpcConnection(this.url);
      this.#reconnectAtMs = nowMs + RECONNECT_MS;
    }
    const headers = { ...authorization(token), "larkspur-heartbeats": "1" };
    return this.#connection.call("/larkspur.v1.Member/Submit", headers, onMessage);
  };
}

type Open = (token: string, onMessage: (message: Uint8Array) => Promise<void>) => GrpcCall;

/** One transaction on its way to one member. */
interface Attempt {
  readonly transaction: Transaction;
  /** Its number in the stream, once it is sent. */
  number: number;
  onSilence: (() => void) | undefined;
  resolve(answer: Preconfirmation | Promise<Preconfirmation>): void;
  reject(refusal: Refusal): void;
}

/**
 * Sends attempts in order, and answers each once unless it is cancelled first. It holds only
 * attempts that someone waits for, so `maxInFlight` bounds it.
 */
class Stream {
  ended = false;
  readonly #verifier: Verifier;
  readonly #certificate: CertificateKind;
  readonly #currentToken: () => Promise<string>;
  #sentToken = "";
  readonly #queued = new Set<Attempt>();
  readonly #sent = new Map<number, Attempt>();
  readonly #checks: Promise<void>[] = [];
  readonly #idleTimer = setTimeout(() => this.#endIfIdle(), IDLE_MS);
  readonly #silence: SilenceDetector;
  readonly #silenceTimer = setInterval(() => this.#checkSilence(), TICK_MS);
  #call: GrpcCall | undefined;
  #writing = false;
  #nextNumber = 0;
  /** How many answers the member still owes, including those of cancelled attempts. */
  #owed = 0;

  constructor(
    verifier: Verifier,
    certificate: CertificateKind,
    silence: SilenceDetector,
    token: () => Promise<string>,
    open: Open,
  ) {
    this.#currentToken = token;
    this.#verifier = verifier;
    this.#certificate = certificate;
    this.#silence = silence;
    silence.opened();
    this.#run(open).catch((error) => this.end(asRefusal(error)));
  }

  submit(transaction: Transaction, onSilence: () => void): Call<Preconfirmation> {
    let attempt: Attempt;
    const result = new Promise<Preconfirmation>((resolve, reject) => {
      this.#queued.add((attempt = { transaction, number: -1, onSilence, resolve, reject }));
    });
    this.#startWriting();
    return {
      result,
      cancel: () => this.#queued.delete(attempt) || this.#sent.delete(attempt.number),
    };
  }

  /** `why` must leave the outcome in doubt: the member may have taken some of what is unanswered. */
  end(why: Refusal): void {
    this.ended = true;
    clearTimeout(this.#idleTimer);
    clearInterval(this.#silenceTimer);
    this.#call?.cancel();
    for (const attempt of [...this.#sent.values(), ...this.#queued]) attempt.reject(why);
    this.#sent.clear();
    this.#queued.clear();
  }

  #endIfIdle(): void {
    if (this.#queued.size + this.#sent.size + this.#checks.length > 0) this.#idleTimer.refresh();
    else this.end(new Refusal("unreachable", "The stream was idle."));
  }

  #checkSilence(): void {
    const isReading = this.#checks.length < MAX_CHECKS;
    if (this.#owed === 0 || !isReading) return;
    const isSilent = this.#silence.tick();
    if (this.#silence.isLost)
      return this.end(new Refusal("unreachable", "The stream fell silent."));
    if (!isSilent) return;
    for (const attempt of [...this.#sent.values(), ...this.#queued]) {
      const { onSilence } = attempt;
      attempt.onSilence = undefined;
      onSilence?.();
    }
  }

  async #run(open: Open): Promise<void> {
    this.#sentToken = await this.#currentToken();
    if (this.ended) return;
    this.#call = open(this.#sentToken, (message) => this.#read(message));
    this.#startWriting();
    this.end(asRefusal(await this.#call.ended));
  }

  #startWriting(): void {
    if (this.#writing || !this.#call) return;
    this.#writing = true;
    this.#write(this.#call).catch((error) => this.end(asRefusal(error)));
  }

  /** One request is written at a time, so nothing piles up behind a member that does not read. */
  async #write(call: GrpcCall): Promise<void> {
    while (this.#queued.size > 0) {
      // All that is submitted in this turn of the event loop travels together.
      await nextTurn();
      const token = (await this.#currentToken()) || this.#sentToken;
      // A member ties a stream to its first client, even to the anonymous one.
      if (token && !this.#sentToken) throw new Refusal("unreachable", "The stream had no token.");
      const transactions = this.#takeQueued();
      if (transactions.length === 0) break;
      const request = encodeRequest(
        transactions,
        token === this.#sentToken ? "" : token,
        this.#certificate,
      );
      this.#sentToken = token;
      this.#idleTimer.refresh();
      await call.write(request);
    }
    this.#writing = false;
  }

  /** Numbers as many queued transactions as fit in a request. */
  #takeQueued(): Uint8Array[] {
    const transactions = [];
    let size = 0;
    for (const attempt of this.#queued) {
      if (size >= REQUEST_BYTES) break;
      size += attempt.transaction.bytes.length;
      transactions.push(attempt.transaction.bytes);
      this.#queued.delete(attempt);
      this.#sent.set((attempt.number = this.#nextNumber++), attempt);
    }
    if (this.#owed === 0) this.#silence.asked();
    this.#owed += transactions.length;
    return transactions;
  }

  async #read(message: Uint8Array): Promise<void> {
    const { confirmed, refused, answers } = decodeResponse(message, this.#owed);
    this.#owed -= answers;
    this.#silence.heard(answers === 0);
    for (const { numbers, refusal } of refused) {
      for (const number of numbers) this.#take(number)?.reject(refusal);
    }
    for (const { certifiedHeader, entries } of confirmed) {
      const { header } = decode(
        certifiedHeader,
        this.#certificate === "final" ? readCertifiedHeader : readConfirmedHeader,
      );
      if (header.epoch < this.#verifier.committees.pinned.epoch) {
        for (const { number } of entries) this.#take(number)?.reject(confirmedEarlier());
        continue;
      }
      for (let start = 0; start < entries.length; start += ENTRIES_PER_CHECK) {
        while (this.#checks.length >= MAX_CHECKS) await this.#checks[0];
        const check = this.#confirm(
          certifiedHeader,
          entries.slice(start, start + ENTRIES_PER_CHECK),
        )
          .catch((error) => this.end(asRefusal(error)))
          .finally(() => this.#checks.splice(this.#checks.indexOf(check), 1));
        this.#checks.push(check);
      }
    }
  }

  #take(number: number): Attempt | undefined {
    const attempt = this.#sent.get(number);
    this.#sent.delete(number);
    return attempt;
  }

  /** Verifies entries of one batch. Their attempts are answered even if the stream has ended. */
  async #confirm(certifiedHeader: Uint8Array, entries: readonly Confirmed[]): Promise<void> {
    const answered = entries.flatMap((confirmed) => {
      const attempt = this.#take(confirmed.number);
      return attempt ? { attempt, confirmed } : [];
    });
    if (answered.length === 0) return;
    try {
      const { certified, inclusions } = await this.#verifier.group(
        encodeGroup(certifiedHeader, answered),
      );
      answered.forEach(({ attempt: { transaction, resolve } }, index) => {
        const inclusion = inclusions[index];
        ensure(inclusion?.id === transaction.id, "mismatch", "it proves another transaction");
        checkSlot(transaction, inclusion.slot < certified.header.forced);
        const build = (included?: Transaction) => preconfirmationOf(certified, inclusion, included);
        resolve(
          isSignedHere(transaction) ? build(transaction) : this.#ifValid(transaction).then(build),
        );
      });
    } catch (error) {
      const refusal = asRefusal(error);
      for (const { attempt } of answered) attempt.reject(refusal);
      throw refusal;
    }
  }

  /** The id leaves the signature out, so what was sequenced may be another, correctly signed copy. */
  #ifValid({ id, bytes }: Transaction): Promise<Transaction | undefined> {
    return this.#verifier.transaction(bytes).then(
      (verified) => (verified.id === id ? verified : undefined),
      () => undefined,
    );
  }
}

/** A `Group` of tasks.ts. The ids are ours, so a proof of anything else fails. */
function encodeGroup(
  certifiedHeader: Uint8Array,
  answered: readonly { attempt: Attempt; confirmed: Confirmed }[],
): Uint8Array {
  const length = answered.reduce((sum, { confirmed }) => sum + 44 + confirmed.path.length, 0);
  const bytes = Buffer.alloc(certifiedHeader.length + length);
  bytes.set(certifiedHeader);
  let at = certifiedHeader.length;
  for (const { attempt, confirmed } of answered) {
    const { entry, path } = confirmed;
    ensure(path.length === 1 + 32 * path[0]!, "malformed", "a path has the wrong length");
    bytes.write(attempt.transaction.id, at, 40, "hex");
    bytes.writeUInt32BE(entry, at + 40);
    bytes.set(path, at + 44);
    at += 44 + path.length;
  }
  return bytes;
}
