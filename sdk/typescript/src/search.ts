// Finds a transaction in the settled log itself, where no server's word will do (U7).

import { binary, open, parseJson, readJson, readLargeJson, readLines } from "./http.js";
import { decode, type Hex, Reader } from "./proof/codec.js";
import { ensure, ProofError } from "./proof/error.js";
import { checkInHistory, type Header, readCertifiedHeader } from "./proof/header.js";
import { Position } from "./proof/position.js";
import {
  claimedRound,
  type FinalRound,
  type Inbox,
  verifyFinalRound,
  verifyInbox,
} from "./proof/settlement.js";
import type { Transaction } from "./proof/transaction.js";
import { Refusal, refusalIn } from "./refusal.js";
import { Scope } from "./time.js";
import type { Verifier } from "./verifier.js";

/** One search serves all of a sender's transactions that expire in the same such interval. */
const INTERVAL_MS = 60_000n;
/** Beyond it, a search takes the place of one that is over or abandoned, or else lasts for one call. */
const MAX_SEARCHES = 16;
const ABANDONED_AFTER_MS = 3_600_000;

/** Whoever serves the ledger's API, for the length of one request. */
export interface Source {
  readonly url: string;
  readonly signal: AbortSignal;
  readonly verifier: Verifier;
  /** Verifies what the ledger has signed, with any closing proofs that its key needs. */
  verified<T>(verify: () => T): Promise<T>;
  /** On Ethereum, what the contract has. */
  roundDigest(round: bigint): Promise<Hex | undefined>;
}

/** The transactions that a search looks for: those of a sender that expire in a range. */
interface Subject {
  readonly sender: Hex;
  readonly fromMs: bigint;
  readonly beforeMs: bigint;
}

interface Kept {
  /** The search, once the last call is done with it. */
  turn: Promise<Search>;
  /** It is 0 if the last call got an answer, or left nothing to go on from. */
  wantedUntilMs: number;
}

/** They outlast their calls, so that one which takes longer than a call's timeout still ends. */
export class Searches {
  readonly #bySubject = new Map<string, Kept>();

  /** Reads all that could hold a transaction. `round` is verified, and has settled past its expiry. */
  async find(
    { id, sender, expiryMs }: Transaction,
    round: FinalRound,
    source: Source,
  ): Promise<Position | undefined> {
    const fromMs = expiryMs - (expiryMs % INTERVAL_MS);
    const subject = { sender, fromMs, beforeMs: fromMs + INTERVAL_MS };
    return (await this.#search(subject, expiryMs, round, source)).found.get(id);
  }

  #search(subject: Subject, untilMs: bigint, round: FinalRound, source: Source): Promise<Search> {
    const kept = this.#keptFor(subject);
    const { turn } = kept;
    const ended = turn.then((search) => search.read(untilMs, round, source));
    const release = (search: Search) => ((kept.wantedUntilMs = 0), search);
    kept.wantedUntilMs = performance.now() + ABANDONED_AFTER_MS;
    kept.turn = ended.then(release, async (error) => {
      const search = await turn;
      return search.hasBegun && !search.isSpoiltBy(error) ? search : release(new Search(subject));
    });
    return ended;
  }

  #keptFor(subject: Subject): Kept {
    const [all, { sender, fromMs }] = [this.#bySubject, subject];
    const name = `${sender} ${fromMs}`;
    const kept = all.get(name) ?? { turn: Promise.resolve(new Search(subject)), wantedUntilMs: 0 };
    if (!all.has(name) && all.size === MAX_SEARCHES) {
      const spare = [...all].find(([, it]) => it.wantedUntilMs <= performance.now());
      if (!spare) return kept;
      all.delete(spare[0]);
    }
    all.set(name, kept);
    return kept;
  }
}

export class Search {
  /** The last batch that was read. Each names the one before, so its proof covers them all. */
  #last: Header | undefined;
  #proved: Header | undefined;
  /** The last round whose forced transactions were read. */
  #round: FinalRound | undefined;
  readonly found = new Map<Hex, Position>();

  constructor(readonly subject: Subject) {}

  get hasBegun(): boolean {
    return this.#last !== undefined;
  }

  /** A liar may also have led it to a height that the true server has pruned. */
  isSpoiltBy(error: unknown): boolean {
    const isPruned = error instanceof Refusal && error.code === "pruned";
    return error instanceof ProofError || (isPruned && this.#proved !== this.#last);
  }

  async read(untilMs: bigint, round: FinalRound, source: Source): Promise<this> {
    const last = await this.#readBatches(untilMs, round, source);
    if (this.#proved !== last) await prove(last, source);
    this.#proved = last;
    await this.#readRounds(untilMs, last.first.round, source);
    return this;
  }

  #covers({ sender, expiryMs }: Transaction): boolean {
    const { subject } = this;
    return sender === subject.sender && expiryMs >= subject.fromMs && expiryMs < subject.beforeMs;
  }

  add(position: Position, { id }: Transaction): void {
    const known = this.found.get(id);
    // An earlier call may have read its forced slot, which an earlier position makes void.
    if (!known || position.compare(known) < 0) this.found.set(id, position);
  }

  async #readBatches(untilMs: bigint, round: FinalRound, source: Source): Promise<Header> {
    if (this.#last && this.#last.logTimeMs >= untilMs) return this.#last;
    let last = this.#last ?? (await lastTooEarly(this.subject.fromMs, round, source));
    for await (const bytes of follow((last?.height ?? 0n) + 1n, "batch", source)) {
      const { certified, entries } = await source.verifier.batchData(bytes);
      const { parent, height } = certified.header;
      const follows = last ? parent === last.digest : height === 1n;
      ensure(follows, "mismatch", "the batch does not follow the one before");
      ensure(height <= round.settledHeight, "mismatch", "the batch is beyond the settled log");
      const own = entries.filter(({ transaction }) => this.#covers(transaction));
      // The batches may be forged, so they are proved whenever the finds double.
      const before = this.found.size;
      if (Math.clz32(before + own.length) < Math.clz32(before))
        await prove(certified.header, source);
      for (const { position, transaction } of own) this.add(position, transaction);
      this.#last = last = certified.header;
      if (last.logTimeMs >= untilMs) break;
    }
    return last!;
  }

  /** The log may absorb a round long after the expiry of what that forced. */
  async #readRounds(untilMs: bigint, absorbed: bigint, source: Source): Promise<void> {
    while (!this.#round || this.#round.closedMs < untilMs) {
      const next = (this.#round?.round ?? 0n) + 1n;
      const number = next > absorbed ? next : absorbed;
      const { round, transactions } = await inboxOf(source, number);
      for (const [offset, forced] of transactions.entries()) {
        if (this.#covers(forced)) this.add(new Position(number, offset), forced);
      }
      this.#round = round;
    }
  }
}

async function prove(header: Header, source: Source): Promise<void> {
  const path = `/v1/settlements?heights=${header.height}`;
  const body = await readJson(await open(source.url, path, source.signal));
  const encoded = binary(body, "final_round");
  const digest = await source.roundDigest(claimedRound(encoded, false));
  const round = await source.verified(() =>
    verifyFinalRound(source.verifier.committees, encoded, digest),
  );
  const first = binary({ path: (body.header_paths as unknown[] | undefined)?.[0] }, "path");
  checkInHistory(header, new Reader(first).path(), round.settledHeight, round.settledRoot);
}

/** The last header, unverified, that is too early for all that expires from `expiryMs` on. */
async function lastTooEarly(
  expiryMs: bigint,
  round: FinalRound,
  source: Source,
): Promise<Header | undefined> {
  // The greatest lifetime never falls, so that of the settled head holds for all before it.
  const { verifier } = source;
  const { header: head } = await verifier.certifiedHeader(
    await headerAt(round.settledHeight, source),
  );
  ensure(head.digest === round.settledDigest, "mismatch", "it is not the settled head");
  const fromMs =
    expiryMs - BigInt(verifier.committees.nearest(head.epoch).parameters.maxLifetimeMs);
  let found: Header | Refusal | undefined;
  for (let [early, late] = [0n, head.height]; late - early > 1n;) {
    const middle = (early + late) / 2n;
    const read = await headerAt(middle, source).then(
      (bytes) => decode(bytes, readCertifiedHeader).header,
      (error) =>
        error instanceof Refusal && error.code === "pruned" ? error : Promise.reject(error),
    );
    if (read instanceof Refusal || read.logTimeMs < fromMs) [early, found] = [middle, read];
    else late = middle;
  }
  if (found instanceof Refusal) throw found;
  return found;
}

async function headerAt(height: bigint, source: Source): Promise<Uint8Array> {
  const feed = follow(height, "certified_header", source);
  return (await feed.next().finally(() => feed.return())).value!;
}

/** It throws where the feed ends. */
async function* follow(
  height: bigint,
  item: string,
  { url, signal }: Source,
): AsyncGenerator<Uint8Array, void> {
  const [scope, path] = [
    new Scope(signal),
    `/v1/feed?headers_only=${item !== "batch"}&height=${height}`,
  ];
  try {
    for await (const line of readLines(await open(url, path, scope.signal))) {
      const body = parseJson(line);
      if (body.type === "error") throw refusalIn(body);
      if (body.type === "batch") yield binary(body, item);
    }
    throw new Refusal("unreachable", "The feed ended.");
  } finally {
    scope.close();
  }
}

/** A final round, verified. */
export async function inboxOf(source: Source, number: bigint): Promise<Inbox> {
  const body = await readLargeJson(await open(source.url, `/v1/rounds/${number}`, source.signal));
  const [inbox, digest] = [binary(body, "inbox"), await source.roundDigest(number)];
  const { round, transactions } = await source.verified(() =>
    verifyInbox(source.verifier.committees, inbox, digest),
  );
  ensure(round.round === number, "mismatch", "it is another round");
  return { round, transactions };
}
