// What streams have had confirmed. A wait presents these too (Z9), as a restart that kept only the
// transaction that is waited for would settle it without its predecessors.

import type { Hex } from "./proof/codec.js";
import type { Committee } from "./proof/committee.js";
import type { Position } from "./proof/position.js";
import type { Preconfirmation } from "./proof/preconfirmation.js";

/** The oldest are forgotten first, as those are the likeliest to have been posted. */
const MAX_BYTES = 64 << 20;
/** What one takes beside its file and its transaction. */
const OVERHEAD_BYTES = 512;

/** A `Client` has the streams, and any `Ledger` may wait, so all in a process share these. */
const byNetwork = new Map<Hex, Streamed>();

/** The newest pre-confirmations that have not been presented, in the order in which they came. */
export class Streamed {
  /** One wait presents them at a time. */
  isBeingPresented = false;
  /** A queue that begins at `#first`. */
  #held: (Preconfirmation | undefined)[] = [];
  #first = 0;
  #bytes = 0;
  #forgotten: Position | undefined;

  static of({ network }: Committee): Streamed {
    const streamed = byNetwork.get(network) ?? new Streamed();
    byNetwork.set(network, streamed);
    return streamed;
  }

  add(held: Preconfirmation): void {
    if (!held.transaction) return;
    this.#held.push(held);
    this.#bytes += sizeOf(held);
    while (this.#bytes > MAX_BYTES) this.#forgotten = this.#pop().position;
  }

  /** Some that are not behind the settled `head`. They stay until `remove`. */
  oldestUnsettled(head: Position, count: number): Preconfirmation[] {
    if (this.#forgotten && this.#forgotten.compare(head) >= 0) {
      console.error(
        "larkspur: a stream's oldest unsettled pre-confirmations are no longer here: " +
          "present them yourself",
      );
    }
    this.#forgotten = undefined;
    while ((this.#held[this.#first]?.position.compare(head) ?? 0) < 0) this.#pop();
    return this.#held.slice(this.#first, this.#first + count) as Preconfirmation[];
  }

  remove(oldest: readonly Preconfirmation[]): void {
    for (const held of oldest) if (this.#held[this.#first] === held) this.#pop();
  }

  #pop(): Preconfirmation {
    const oldest = this.#held[this.#first]!;
    this.#held[this.#first++] = undefined;
    this.#bytes -= sizeOf(oldest);
    if (2 * this.#first >= this.#held.length) {
      [this.#held, this.#first] = [this.#held.slice(this.#first), 0];
    }
    return oldest;
  }
}

function sizeOf({ bytes, transaction }: Preconfirmation): number {
  return OVERHEAD_BYTES + bytes.length + (transaction?.bytes.length ?? 0);
}
