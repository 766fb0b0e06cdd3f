// Noticing that a member has stopped sending both answers and heartbeats.

import { ensure } from "../proof/error.js";

/** A member sends a heartbeat this long after the response before it, and never sooner. */
const HEARTBEAT_MS = 40;
/** Silence is counted in ticks, so a blocked event loop is not held against the member. */
export const TICK_MS = 20;
/** A stream that is silent for this long is replaced. A proxy can lose one, and still answer pings. */
const LOST_AFTER_MS = 10_000;

/** It outlives a member's streams, and keeps the round trip that they have measured. */
export class SilenceDetector {
  /** Until the member has answered once, it is never called silent. */
  #roundTripMs = Infinity;
  #askedAtMs: number | undefined;
  #silentMs = 0;
  #nextHeartbeatAtMs = 0;

  /** `limitMs` is how long the member may be silent, beyond its round trip. */
  constructor(readonly limitMs: number) {}

  opened(): void {
    this.#nextHeartbeatAtMs = performance.now();
  }

  /** A member that owed nothing has been sent something. It responds within a heartbeat. */
  asked(): void {
    this.#askedAtMs = performance.now();
    this.#silentMs = 0;
  }

  heard(isHeartbeat: boolean): void {
    const nowMs = performance.now();
    this.#roundTripMs = Math.min(this.#roundTripMs, nowMs - (this.#askedAtMs ?? -Infinity));
    [this.#askedAtMs, this.#silentMs] = [undefined, 0];
    if (!isHeartbeat) return;
    // Otherwise a member could keep the client busy without end. The margin is for clocks.
    ensure(this.#nextHeartbeatAtMs <= nowMs, "malformed", "it sends too many heartbeats");
    this.#nextHeartbeatAtMs += HEARTBEAT_MS / 2;
  }

  get isLost(): boolean {
    return this.#silentMs > LOST_AFTER_MS;
  }

  /** Call it every tick while the member owes an answer. Returns whether it is silent. */
  tick(): boolean {
    this.#silentMs += TICK_MS;
    return this.#silentMs > Math.max(this.limitMs, 2 * HEARTBEAT_MS) + this.#roundTripMs;
  }
}
