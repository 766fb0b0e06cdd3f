// Holds each round back until the feed's own batches show that it settles them.

import type { Hex } from "./proof/codec.js";
import type { Header } from "./proof/header.js";
import { type FinalRound, rulesOut } from "./proof/settlement.js";

/** Hours of batches. If the ledger stalls for longer, a round that settles only older ones is lost. */
const MAX_DIGESTS = 1 << 20;
/** Rounds that are ahead of the feed. Beyond it, a newer round takes the place of the newest. */
const MAX_WAITING = 16;

/** The ledger has settled another log than the one that a feed gave. More than f members are faulty. */
export class SettledElsewhere extends Error {
  override readonly name = "SettledElsewhere";

  constructor(
    readonly round: FinalRound,
    /** The newest header of the feed's log, or a member's just after a round that ends before the feed. */
    readonly newest: Header,
  ) {
    super(`Round ${round.round} settles another log than the one with batch ${newest.height}.`);
  }
}

export class Settlement {
  #newest: Header | undefined;
  /** The digests of consecutive heights, up to `#newest`, from the last known to be settled. */
  readonly #digests: Hex[] = [];
  readonly #waiting: FinalRound[] = [];

  /** Takes a verified header that follows the one before, unless a known round rules it out. */
  addHeader(header: Header): void {
    const against = this.#waiting.find((round) => rulesOut(round, header));
    if (against) throw new SettledElsewhere(against, header);
    if (!this.#newest) this.#digests.push(header.parent);
    if (this.#digests.length === MAX_DIGESTS) this.#digests.splice(0, MAX_DIGESTS / 8);
    this.#digests.push(header.digest);
    this.#newest = header;
  }

  /** Takes a verified round that is newer than any before. */
  addRound(round: FinalRound): void {
    const newest = this.#newest;
    if (newest && rulesOut(round, newest)) throw new SettledElsewhere(round, newest);
    this.#waiting.splice(MAX_WAITING - 1, Infinity, round);
  }

  /** Whether the feed has given a batch, and has yet to reach the last that `round` settles. */
  isBehind(round: FinalRound): boolean {
    return this.#newest !== undefined && this.#newest.height < round.settledHeight;
  }

  /** Compares a verified round, and does not keep it. False if it ends before our digests. */
  check(round: FinalRound): boolean {
    const newest = this.#newest;
    if (!newest) return true;
    const at = this.#digests.length - 1 - Number(newest.height - round.settledHeight);
    const differs = (this.#digests[at] ?? round.settledDigest) !== round.settledDigest;
    if (differs || rulesOut(round, newest)) throw new SettledElsewhere(round, newest);
    return at >= 0;
  }

  /** The rounds now proved to settle this log. One that ends before the feed began is dropped. */
  *proved(): Generator<{ type: "round"; round: FinalRound }, void> {
    const newest = this.#newest;
    while (newest && this.#waiting[0] && this.#waiting[0].settledHeight <= newest.height) {
      const round = this.#waiting.shift()!;
      const at = this.#digests.length - 1 - Number(newest.height - round.settledHeight);
      if (at < 0) continue;
      if (this.#digests[at] !== round.settledDigest) throw new SettledElsewhere(round, newest);
      this.#digests.splice(0, at);
      yield { type: "round", round };
    }
  }
}
