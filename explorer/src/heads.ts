import { type Client, end, endIndex, type Header } from "@larkspur/sdk";

import { byId, counted, duration, say, whole } from "./page.js";
import type { Status } from "./status.js";

const TIMEOUT_MS = 2_000;
/** The bar is to scale in time. The longest gap yet seen takes this much of it. */
const LONGEST_GAP_PERCENT = 60;

/** The certified head, the settled head, and the gap between them. */
export class Heads {
  /** The last settled batch. Its header is missing if the server did not serve it. */
  #settled: { height: bigint; header: Header | undefined } = { height: 0n, header: undefined };
  #longestGapMs = 1;

  constructor(readonly client: Client) {}

  /** A round does not say how many entries it settles. The last header that it settles does. */
  async prepare({ settled }: Status): Promise<void> {
    const height = settled?.settledHeight ?? 0n;
    if (height !== this.#settled.height)
      this.#settled = { height, header: await this.#fetchHeader(height) };
  }

  show({ certified, settled }: Status): void {
    if (settled) {
      const age = duration(Date.now() - Number(settled.closedMs));
      say("settled-head", `${settled.settledHead}`);
      say(
        "settled-note",
        `height ${whole(settled.settledHeight)} · round ${settled.round} closed ${age} ago`,
      );
    }
    if (!certified) return;
    const { header } = certified;
    say("certified-head", `${end(header)}`);
    say(
      "certified-note",
      `height ${whole(header.height)} · ${counted(endIndex(header), "entry", "entries")} in all`,
    );
    if (this.client.committee.ledger.contract)
      say("settled-note", "on Ethereum, which this page cannot check");
    else this.#showGap(header);
  }

  #showGap(head: Header): void {
    const { height, header } = this.#settled;
    // A server that is catching up may be behind the ledger.
    const beyond = (a: bigint, b: bigint) => (a > b ? a - b : 0n);
    const known = header !== undefined || height === 0n;
    const entries = beyond(endIndex(head), header ? endIndex(header) : 0n);
    const gapMs = header ? Number(beyond(head.logTimeMs, header.logTimeMs)) : undefined;
    const batches = counted(beyond(head.height, height), "batch", "batches");
    say("gap", known ? counted(entries, "entry", "entries") : "–");
    say("gap-note", gapMs === undefined ? batches : `${batches} · ${duration(gapMs)}`);

    this.#longestGapMs = Math.max(this.#longestGapMs, gapMs ?? 0);
    const percent = height === 0n ? 100 : (LONGEST_GAP_PERCENT * (gapMs ?? 0)) / this.#longestGapMs;
    byId("gap-bar").style.width = `${percent}%`;
  }

  async #fetchHeader(fromHeight: bigint): Promise<Header | undefined> {
    const signal = AbortSignal.timeout(TIMEOUT_MS);
    try {
      for await (const event of this.client.follow({ fromHeight, headersOnly: true, signal })) {
        if (event.type === "batch") return event.header;
      }
    } catch {
      // It is pruned. The gap is then shown in batches only.
    }
    return undefined;
  }
}
