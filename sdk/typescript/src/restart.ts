// A holder's part in a restart: docs/spec/restart.md, rules Z2, Z3 and Z9.

import { fromHex } from "#primitives";

import type { CallOptions } from "./client.js";
import { decodeFile, encodeFile, type Hex, u32 } from "./proof/codec.js";
import { ed25519Holds, hash, tagged } from "./proof/crypto.js";
import type { Committees } from "./proof/epochs.js";
import { ensure, ProofError } from "./proof/error.js";
import type { Position } from "./proof/position.js";
import type { Preconfirmation } from "./proof/preconfirmation.js";
import type { FinalRound, Inbox, LedgerProof } from "./proof/settlement.js";
import type { Transaction } from "./proof/transaction.js";
import { isFinal, Refusal } from "./refusal.js";
import { Sender } from "./sender.js";
import { Streamed } from "./streamed.js";
import { Scope, sleep } from "./time.js";

/** How often a client's waits, all together, look for a window. */
const LOOK_EVERY_MS = 1_000;
const RETRY_MS = 250;
/**
 * A working committee absorbs each round before the next closes. So a wait reads no rounds until this
 * many have closed beyond the settled head.
 */
const STALLED_ROUNDS = 3n;
/** A presentation's last piece is at most this many rounds after its first. */
const MAX_ROUNDS = 64n;
const PIECE_OVERHEAD_BYTES = 17;
const PRESENTED_AT_ONCE = 16;
/** How often one payload is signed with another expiry. By default that finds a clock two hours off. */
const MAX_CORRECTIONS = 48;
/** The ledger was slow to answer, or its time is not ours. */
const CORRECTIONS = new Map([
  ["expired", 1],
  ["clock_ahead", 1],
  ["lifetime_too_long", -1],
]);

/** The time in which holders may present their pre-confirmations to one restart. */
export interface RestartWindow {
  /** The digest of its plan. */
  readonly plan: Hex;
  readonly epoch: bigint;
  /** The earliest time at which it ends. */
  readonly endsMs: bigint;
  readonly isOpen: boolean;
}

interface Found extends RestartWindow {
  readonly openedMs: bigint;
  readonly earliestLastRound: bigint;
}

/** The ledger. It verifies each answer. */
export interface RestartSource {
  finalRound(options: CallOptions): Promise<FinalRound | undefined>;
  inbox(round: bigint, options: CallOptions): Promise<Inbox>;
  learnClosingProofs(options: CallOptions): Promise<void>;
  force(transaction: Transaction, options: CallOptions): Promise<LedgerProof>;
}

/** Throws `ProofError` unless `payload` is a notice by which this round opens a window. */
function verifyNotice(committees: Committees, payload: Uint8Array, round: FinalRound): Found {
  return decodeFile("LKRN", payload, (reader) => {
    const start = reader.at;
    const [epoch, fingerprint, expiryMs] = [reader.u64(), reader.digest(), reader.u64()];
    const [windowMs, rounds] = [reader.u64(), reader.u32(), reader.digest()];
    const [plan, committee] = [hash("restart", reader.since(start)), committees.nearest(epoch)];
    const isOurs = epoch === committee.epoch && fingerprint === committee.fingerprint;
    const isLong = windowMs >= committee.parameters.maxLifetimeMs && rounds >= 2;
    ensure(isOurs && isLong && round.closedMs <= expiryMs, "mismatch", "it is void");
    const count = reader.u32();
    ensure(count >= committee.quorum, "too_few_signers", "it needs a quorum");
    for (let [done, last] = [0, -1]; done < count; done++) {
      const [number, nonce, signature] = [reader.u8(), reader.hex(16), reader.take(64)];
      const member = number > last ? committee.members[number] : undefined;
      const message = tagged("restart-approval", fromHex(plan + nonce));
      const holds = !!member && ed25519Holds(member.identityKey, message, signature);
      ensure(holds, "bad_signature", "an approval is wrong");
      last = number;
    }
    const [openedMs, earliestLastRound] = [round.closedMs, round.round + BigInt(rounds)];
    return { plan, epoch, endsMs: openedMs + windowMs, isOpen: true, openedMs, earliestLastRound };
  });
}

/** What a client has found of restarts. */
export class Restarts {
  readonly #committees: Committees;
  readonly #source: RestartSource;
  #windows: Found[] = [];
  #lastRead = 0n;
  /** One caller reads rounds at a time. It never rejects. */
  #reading: Promise<unknown> = Promise.resolve();
  #lookAtMs = 0;
  #open: RestartWindow | undefined;
  /** The settled head, while a restart is under way. */
  #head: Position | undefined;

  constructor(committees: Committees, source: RestartSource) {
    this.#committees = committees;
    this.#source = source;
  }

  /** Those that are neither void nor carried out, in the order of their notices. */
  async windows(newest: FinalRound, options: CallOptions): Promise<RestartWindow[]> {
    if (this.#committees.pinned.ledger.contract) return [];
    const reading = this.#reading.then(() => this.#readUpTo(newest, options));
    this.#reading = reading.catch(() => undefined);
    await reading;
    const isOver = ({ epoch }: Found) => {
      const closing = this.#committees.closingHeader(epoch);
      return closing && closing.height <= newest.settledHeight;
    };
    const left = this.#windows.filter((window) => !isOver(window));
    return left.map(({ plan, epoch, endsMs, isOpen }) => ({ plan, epoch, endsMs, isOpen }));
  }

  async #readUpTo(newest: FinalRound, options: CallOptions): Promise<void> {
    // Another notice of the same plan may have been passed over, and now be the first.
    if (this.#windows.some(({ openedMs }) => openedMs <= newest.settledLogTimeMs)) {
      [this.#windows, this.#lastRead] = [[], 0n];
    }
    if (this.#lastRead < newest.settledHead.round) this.#lastRead = newest.settledHead.round;
    if (this.#lastRead < newest.round) await this.#source.learnClosingProofs(options);
    while (this.#lastRead < newest.round) {
      const { round, transactions } = await this.#source.inbox(this.#lastRead + 1n, options);
      const endsIn = (it: Found) =>
        round.closedMs >= it.endsMs && round.round >= it.earliestLastRound;
      this.#windows = this.#windows.map((it) => (endsIn(it) ? { ...it, isOpen: false } : it));
      this.#lastRead = round.round;
      if (round.closedMs <= newest.settledLogTimeMs) continue;
      for (const { payload } of transactions) {
        try {
          const found = verifyNotice(this.#committees, payload, round);
          if (this.#windows.every(({ plan }) => plan !== found.plan)) this.#windows.push(found);
        } catch (error) {
          if (!(error instanceof ProofError)) throw error;
        }
      }
    }
  }

  async #windowsIfStalled(newest: FinalRound, options: CallOptions): Promise<RestartWindow[]> {
    const isStalled = newest.round >= newest.settledHead.round + STALLED_ROUNDS;
    return isStalled ? this.windows(newest, options) : [];
  }

  /** A bridge may take several rounds to settle, and has yet to reach this position (Z9). */
  async mayYetKeep(held: Preconfirmation, newest: FinalRound, options: CallOptions) {
    if (held.position.compare(newest.settledHead) < 0) return false;
    return (await this.#windowsIfStalled(newest, options)).length > 0;
  }

  /** Warns of each new window that is open. It never rejects. */
  async look(newest: FinalRound | undefined, options: CallOptions): Promise<void> {
    const windows =
      newest && (await this.#windowsIfStalled(newest, options).catch(() => undefined));
    if (!windows) return;
    this.#head = windows.length > 0 ? newest.settledHead : undefined;
    const [before, open] = [this.#open, windows.find(({ isOpen }) => isOpen)];
    this.#open = open;
    if (!open || open.plan === before?.plan) return;
    console.warn(
      "larkspur: the committee is being restarted: a pre-confirmation that has not settled is sure " +
        `to keep its position only if it is presented before Unix time ${open.endsMs} ms`,
    );
  }

  /**
   * Runs a wait, and meanwhile warns of a window. A wait for `held` presents that and then what streams
   * have had confirmed, and tries until it has succeeded. It does so after the window too, as operators
   * cannot overlook that (Z10).
   */
  async minding<T>(
    held: Preconfirmation | undefined,
    signal: AbortSignal | undefined,
    wait: () => Promise<T>,
  ): Promise<T> {
    const scope = new Scope(signal);
    void this.#mind(held, scope.signal);
    return wait().finally(scope.close);
  }

  async #mind(held: Preconfirmation | undefined, signal: AbortSignal): Promise<void> {
    let [isPresented, hasFailed] = [false, false];
    for (await sleep(LOOK_EVERY_MS, signal); !signal.aborted; await sleep(LOOK_EVERY_MS, signal)) {
      if (Date.now() >= this.#lookAtMs) {
        this.#lookAtMs = Date.now() + LOOK_EVERY_MS;
        await this.look(await this.#source.finalRound({ signal }).catch(() => undefined), {
          signal,
        });
      }
      const head = this.#head;
      if (!held || !head) continue;
      try {
        if (!isPresented) await this.present(held, signal);
        isPresented = true;
        await this.#presentStreamed(head, signal);
      } catch (error) {
        if (hasFailed || signal.aborted) continue;
        console.error(`larkspur: cannot present ${held.id} yet, and will try again:`, error);
        hasFailed = true;
      }
    }
  }

  async #presentStreamed(head: Position, signal: AbortSignal): Promise<void> {
    const streamed = Streamed.of(this.#committees.pinned);
    if (streamed.isBeingPresented) return;
    streamed.isBeingPresented = true;
    try {
      for (let some; (some = streamed.oldestUnsettled(head, PRESENTED_AT_ONCE)).length > 0;) {
        await Promise.all(some.map((each) => this.present(each, signal)));
        streamed.remove(some);
      }
    } finally {
      streamed.isBeingPresented = false;
    }
  }

  /** Returns the round of its last piece. */
  async present(held: Preconfirmation, signal?: AbortSignal): Promise<bigint> {
    const isWhole = !!held.transaction || held.inclusion.slot < held.certified.header.forced;
    ensure(isWhole, "malformed", "it can be presented only with its transaction");
    const room = this.#committees.newest.parameters.maxPayloadBytes - PIECE_OVERHEAD_BYTES;
    ensure(room > 0, "oversized", "the network's payloads are too small for a presentation");
    for (const file = held.bytes; ;) {
      const [sender, rounds] = [new Sender(), new Array<bigint>()];
      for (let offset = 0; offset < file.length; offset += room) {
        const piece = file.subarray(offset, offset + room);
        const payload = encodeFile("LKRH", u32(offset), u32(file.length), u32(piece.length), piece);
        rounds.push(await this.#force(payload, sender, signal));
      }
      if (rounds.at(-1)! <= rounds[0]! + MAX_ROUNDS) return rounds.at(-1)!;
    }
  }

  async #force(payload: Uint8Array, sender: Sender, signal?: AbortSignal): Promise<bigint> {
    const committee = this.#committees.newest;
    const stepMs = committee.parameters.maxLifetimeMs >>> 1;
    for (let [steps, corrections] = [1, 0]; ;) {
      const expiryMs = BigInt(Date.now() + steps * stepMs);
      const signed = sender.sign(committee, payload, { ledgerOnly: true, expiryMs });
      try {
        return (await this.#source.force(signed, { signal })).position.round;
      } catch (error) {
        if (!(error instanceof Refusal)) throw error;
        const correction = CORRECTIONS.get(error.code);
        if (correction && corrections++ < MAX_CORRECTIONS) steps += correction;
        else if (isFinal(error) || error.code === "read_only") throw error;
        else await sleep(RETRY_MS, signal);
      }
    }
  }
}
