// When a transaction that a silent or late member still holds may be sent to another.
//
// Copies are free while at most f members are suspected. If more are, the cause is the client's own
// link, which copies would only fill. Until that *congestion* has passed, they come from a small token
// bucket, unless their holders confirm nothing while other members do. docs/spec/submitting.md has
// the rule for all SDKs.

/** How long a suspicion counts, and how long congestion outlasts the last one. */
const MEMORY_MS = 5_000;
/** A suspect that confirms nothing, while others go on confirming for this long, is itself at fault. */
const IDLE_MS = 3_000;
/** A longer gap between two confirmations counts as only this long. */
const MAX_GAP_MS = 1_000;
const MAX_TOKENS = 16;
const TOKENS_PER_MS = 0.001;
const TOKENS_PER_CONFIRMATION = 0.1;

/** One for each client. */
export class CopyBudget {
  readonly #suspectedMs = new Map<string, number>();
  #congestedUntilMs = -Infinity;
  /** A clock that runs only while confirmations come. */
  #workingMs = 0;
  #confirmedMs = -Infinity;
  /** Its reading when each member that has confirmed nothing since was first suspected. */
  readonly #idleSinceMs = new Map<string, number>();
  #tokens = 0;
  #refilledMs = -Infinity;

  onConfirmed(url: string, nowMs: number): void {
    this.#workingMs += Math.min(nowMs - this.#confirmedMs, MAX_GAP_MS);
    this.#confirmedMs = nowMs;
    this.#idleSinceMs.delete(url);
    this.#tokens += TOKENS_PER_CONFIRMATION;
  }

  /** Suspects the members that hold a transaction, and says whether to send one more copy. */
  take(holders: readonly string[], maxFaulty: number, nowMs: number): boolean {
    for (const url of holders) {
      this.#suspectedMs.set(url, nowMs);
      if (!this.#idleSinceMs.has(url)) this.#idleSinceMs.set(url, this.#workingMs);
    }
    if (nowMs >= this.#congestedUntilMs && this.#suspects(nowMs) <= maxFaulty) return true;
    if (holders.every((url) => this.#isIdle(url))) return true;
    this.#congestedUntilMs = nowMs + MEMORY_MS;
    this.#tokens = Math.min(this.#tokens + (nowMs - this.#refilledMs) * TOKENS_PER_MS, MAX_TOKENS);
    this.#refilledMs = nowMs;
    if (this.#tokens < 1) return false;
    this.#tokens -= 1;
    return true;
  }

  #suspects(nowMs: number): number {
    const recent = [...this.#suspectedMs].filter(([, atMs]) => nowMs - atMs < MEMORY_MS);
    return recent.filter(([url]) => !this.#isIdle(url)).length;
  }

  #isIdle(url: string): boolean {
    return this.#workingMs - (this.#idleSinceMs.get(url) ?? Infinity) >= IDLE_MS;
  }
}
