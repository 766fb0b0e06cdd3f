// When a transaction that a silent or late member still holds may be sent to another.
//
// Copies are free while at most f members are suspected. If more are, the cause is the client's own
// link, which copies would only fill. Until that *congestion* has passed, they come from a small token
// bucket, unless their holders confirm nothing while other members do. docs/spec/submitting.md has
// the rule for all SDKs.

/** How long a suspicion counts. After congestion, one more suspect is tolerated each time it passes. */
const MEMORY_MS = 5_000;
/** A suspect is itself at fault if it confirms nothing for this long after another member has. */
const IDLE_MS = 150;
/** The same for one that has confirmed while suspected, or was first suspected in congestion. */
const IDLE_IF_SLOW_MS = 1_000;
/** A suspicion that comes this long after the last is a new one. */
const RENEWAL_MS = 1_000;
const MAX_TOKENS = 16;
const TOKENS_PER_MS = 0.001;
const TOKENS_PER_CONFIRMATION = 0.1;

interface Suspect {
  suspectedMs: number;
  idleAfterMs: number;
  idleAtMs: number;
}

/** One for each client. */
export class CopyBudget {
  readonly #suspects = new Map<string, Suspect>();
  /** When more than f were last suspected. */
  #congestedMs = -Infinity;
  #tokens = 0;
  #refilledMs = -Infinity;

  onConfirmed(url: string, nowMs: number): void {
    this.#tokens += TOKENS_PER_CONFIRMATION;
    this.#forget(nowMs);
    for (const [each, suspect] of this.#suspects) {
      if (each === url) [suspect.idleAfterMs, suspect.idleAtMs] = [IDLE_IF_SLOW_MS, Infinity];
      else suspect.idleAtMs = Math.min(suspect.idleAtMs, nowMs + suspect.idleAfterMs);
    }
  }

  /** Suspects the members that hold a transaction, and says whether to send one more copy. */
  take(holders: readonly string[], maxFaulty: number, nowMs: number): boolean {
    this.#forget(nowMs);
    for (const url of holders) {
      const known = this.#suspects.get(url);
      const idleAtMs = known && nowMs - known.suspectedMs <= RENEWAL_MS ? known.idleAtMs : Infinity;
      const idleAfterMs = known?.idleAfterMs ?? (this.#room(nowMs) < 1 ? IDLE_IF_SLOW_MS : IDLE_MS);
      this.#suspects.set(url, { suspectedMs: nowMs, idleAfterMs, idleAtMs });
    }
    const unexplained = this.#unexplained();
    if (unexplained.length > maxFaulty) this.#congestedMs = nowMs;
    if (this.#room(nowMs) >= 0) return true;
    if (!unexplained.some((url) => holders.includes(url))) return true;
    this.#tokens = Math.min(this.#tokens + (nowMs - this.#refilledMs) * TOKENS_PER_MS, MAX_TOKENS);
    this.#refilledMs = nowMs;
    if (this.#tokens < 1) return false;
    this.#tokens -= 1;
    return true;
  }

  /** The suspects that are not known to be at fault themselves. */
  #unexplained(): string[] {
    return [...this.#suspects].flatMap(([url, it]) => (it.suspectedMs < it.idleAtMs ? url : []));
  }

  /** How many more of those there can be without congestion, up to f. */
  #room(nowMs: number): number {
    return 1 + (nowMs - this.#congestedMs) / MEMORY_MS - this.#unexplained().length;
  }

  #forget(nowMs: number): void {
    for (const [url, { suspectedMs }] of this.#suspects) {
      if (nowMs - suspectedMs >= MEMORY_MS) this.#suspects.delete(url);
    }
  }
}
