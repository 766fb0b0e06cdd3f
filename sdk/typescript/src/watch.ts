// Compares the ledger's newest round with a feed's log, as members on another log keep rounds back.

import type { Epochs } from "./epochs.js";
import type { EthereumNode } from "./ethereum.js";
import { binary, getAndClose, type Json, open, parseJson, readLines } from "./http.js";
import type { Members } from "./members.js";
import { type FinalRound, rulesOut, verifyFinalRound } from "./proof/settlement.js";
import { SettledElsewhere, type Settlement } from "./settled.js";
import { Scope, sleep } from "./time.js";

/** A feed asks the ledger this often, whatever the members do. */
const POLL_EVERY_MS = 10_000;
const POLL_TIMEOUT_MS = 8_000;

export class LedgerWatch {
  /** A round that the feed has yet to reach. It is kept, or a feed that lags might compare none. */
  #ahead: FinalRound | undefined;
  /** On Ethereum, the newest round that the node has shown. */
  fromNode: FinalRound | undefined;
  #found: SettledElsewhere | undefined;

  constructor(
    readonly epochs: Epochs,
    readonly settlement: Settlement,
    readonly node: EthereumNode | undefined,
  ) {}

  /** Polls until `signal` aborts. */
  poll(members: Members, signal: AbortSignal): void {
    if (signal.aborted) return;
    let turn = 0;
    const compare = () => this.#compare(members.all[turn++ % members.all.length]!, signal);
    const timer = setInterval(compare, POLL_EVERY_MS);
    // In Node, a feed that is no longer read must not keep the process running.
    timer.unref?.();
    signal.addEventListener("abort", () => clearInterval(timer), { once: true });
  }

  throwIfSettledElsewhere(): void {
    if (this.#found) throw this.#found;
  }

  async #compare(memberUrl: string, signal: AbortSignal): Promise<void> {
    const scope = new Scope(signal);
    void sleep(POLL_TIMEOUT_MS, scope.signal).then(scope.close);
    try {
      const round = this.#ahead ?? (await this.#finalRound(scope.signal));
      if (!round) return;
      this.#ahead = this.settlement.isBehind(round) ? round : undefined;
      if (!this.settlement.check(round)) await this.#checkMember(memberUrl, round, scope.signal);
    } catch (error) {
      // Any other failure only leaves the question to the next poll.
      if (error instanceof SettledElsewhere) this.#found = error;
    } finally {
      scope.close();
    }
  }

  async #finalRound(signal: AbortSignal): Promise<FinalRound | undefined> {
    if (this.epochs.committees.pinned.ledger.contract) {
      return (this.fromNode = await this.node?.newest(signal));
    }
    // Idle readers must not hold the connections that others need for forcing.
    const url = this.epochs.ledgerUrl();
    const { settled } = await getAndClose(url, "/v1/status", signal);
    if (!settled) return undefined;
    const bytes = binary(settled as Json, "final_round");
    const verify = () => verifyFinalRound(this.epochs.committees, bytes);
    const round = await this.epochs.verified(url, verify);
    return (await this.epochs.isByRetiredKey(round)) ? undefined : round;
  }

  /** Compares a round that ends before the feed with a member's header just after it. */
  async #checkMember(url: string, round: FinalRound, signal: AbortSignal): Promise<void> {
    const path = `/v1/feed?headers_only=true&height=${round.settledHeight + 1n}`;
    for await (const line of readLines(await open(url, path, signal))) {
      const body = parseJson(line);
      if (body.type !== "batch") continue;
      const { header } = await this.epochs
        .verifierOf(url)
        .certifiedHeader(binary(body, "certified_header"));
      if (rulesOut(round, header)) throw new SettledElsewhere(round, header);
      return;
    }
  }
}
