import {
  type Client,
  type InclusionStatus,
  Ledger,
  type LedgerProof,
  Position,
  type Preconfirmation,
  Refusal,
  Sender,
} from "@larkspur/sdk";

import { byId, element, reason, whole } from "./page.js";
import { ofInclusion, ofPreconfirmation, type Result, showResult } from "./result.js";
import { SERVER_URL } from "./status.js";

const TIMEOUT_MS = 5_000;
const EXTENSIONS = { accepted: "lkfr", posted: "lkpc", settled_ahead: "lkfp", settled: "lksp" };

/** The panel that finds a transaction, or sends one. A new one takes the panel over. */
export class Lookup {
  readonly #input = byId<HTMLInputElement>("key");
  /** Only the latest request may show its answer. */
  #latest: Promise<Result> | undefined;
  #download = "";
  readonly #ledger: Ledger;

  constructor(
    readonly client: Client,
    readonly signal: AbortSignal,
  ) {
    this.#ledger = new Ledger(client.committees, undefined, { memberUrls: [SERVER_URL] });
    byId("found").replaceChildren();
    byId("try").onclick = () => this.#await(this.#sendTest());
    byId("lookup").onsubmit = (event) => {
      event.preventDefault();
      void this.#await(this.#find(this.#input.value.trim()));
    };
  }

  show(proof: Preconfirmation): void {
    this.#input.value = `${proof.position}`;
    this.#input.scrollIntoView({ block: "nearest" });
    void this.#await(this.#find(`${proof.position}`));
  }

  async #await(request: Promise<Result>): Promise<void> {
    this.#latest = request;
    showResult("found", { title: "Asking…" });
    const result = await request.catch((error): Result => ({ tone: "bad", title: reason(error) }));
    if (this.#latest === request && !this.signal.aborted) showResult("found", result);
  }

  async #find(text: string): Promise<Result> {
    if (!/^(\d+[:.]\d+|[0-9a-f]{80})$/i.test(text)) {
      return { tone: "warn", title: "Give an id of 80 hex digits, or a position like 12:0." };
    }
    const key = text.length === 80 ? text : Position.parse(text);
    const [certified, onLedger] = await Promise.allSettled([
      this.client.lookup(key, { timeoutMs: TIMEOUT_MS }),
      this.#ledger.inclusion(key, { timeoutMs: TIMEOUT_MS }),
    ]);
    const proof = certified.status === "fulfilled" ? certified.value : undefined;
    const inclusion = onLedger.status === "fulfilled" ? onLedger.value : undefined;
    if (inclusion && (!proof || inclusion.stage === "settled"))
      return this.#ofLedger(inclusion, proof);

    const said = inclusion ? ofInclusion(inclusion).title : "Knows nothing of it yet";
    const rows = { Ledger: onLedger.status === "rejected" ? why(onLedger.reason) : said };
    if (proof) {
      const result = this.#resultOf(proof);
      return { ...result, rows: { ...result.rows, ...rows } };
    }
    const unknown = "This server knows of nothing there yet.";
    return {
      tone: "warn",
      title: certified.status === "rejected" ? why(certified.reason) : unknown,
      rows,
    };
  }

  /** The ledger has the last word. The server adds the payload, unless it has pruned it. */
  #ofLedger(inclusion: InclusionStatus, proof: Preconfirmation | undefined): Result {
    if (proof && !(proof.id === inclusion.id && proof.position.equals(inclusion.position))) {
      const title = `✕ Pre-confirmed at ${proof.position}, but the ledger has settled another log`;
      return { ...this.#resultOf(proof), tone: "bad", title };
    }
    const result = ofInclusion(inclusion);
    const rows = proof
      ? this.#resultOf(proof).rows
      : { Payload: "Not on this server", ...result.rows };
    const file = this.#link(inclusion, EXTENSIONS[inclusion.stage]);
    return { ...result, rows: { ...rows, Proof: file } };
  }

  async #sendTest(): Promise<Result> {
    const transaction = new Sender().sign(this.client.committee, "Hello from the explorer");
    const start = performance.now();
    const outcome = await this.client.submit(transaction, { timeoutMs: TIMEOUT_MS });
    if (outcome.status !== "confirmed") {
      const verdict = outcome.status === "refused" ? "Refused" : "Outcome unknown";
      return { tone: "warn", title: `${verdict}. ${outcome.refusal.message}` };
    }
    const result = this.#resultOf(outcome.preconfirmation);
    return { ...result, title: `${result.title}, in ${whole(performance.now() - start)} ms` };
  }

  #resultOf(proof: Preconfirmation): Result {
    const result = ofPreconfirmation(this.client.committees, proof);
    return { ...result, rows: { ...result.rows, Proof: this.#link(proof, "lkpc") } };
  }

  #link({ position, bytes }: LedgerProof, extension: string): HTMLElement {
    // Windows allows no colon in the name of a file.
    const name = `${position}.${extension}`.replace(":", "-");
    // The URL is made at the click, so that an answer that comes late cannot revoke it.
    const onclick = () => {
      URL.revokeObjectURL(this.#download);
      link.href = this.#download = URL.createObjectURL(new Blob([new Uint8Array(bytes)]));
    };
    const link = element("a", { href: "#", download: name, onclick }, `Save ${name}`);
    return link;
  }
}

function why(error: unknown): string {
  return error instanceof Refusal && error.code === "unreachable" ? "No answer" : reason(error);
}
