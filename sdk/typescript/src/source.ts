// One member's feed, read ahead in groups of lines that share one check of a certificate.

import { type Json, open, parseJson, readLines } from "./http.js";
import type { Batch } from "./proof/batch.js";
import type { FinalRound } from "./proof/settlement.js";
import { asRefusal, Refusal, refusalIn } from "./refusal.js";
import { Scope, within } from "./time.js";

const MAX_GROUP_LINES = 256;
const MAX_GROUP_CHARS = 4 << 20;
/** Far more than the rounds that can come between two batches. */
const MAX_OTHER_CHARS = 64 << 10;

export interface Line {
  readonly body: Json;
  /** The round that it holds, if it holds one, verified. */
  readonly round: FinalRound | undefined;
  /** The check of a batch's data, which runs while the next lines are read. */
  readonly data: Promise<Batch> | undefined;
}

interface Request {
  readonly path: string;
  readonly firstHeight: bigint | undefined;
  /** The least time between two groups. */
  readonly everyMs: number;
  readonly signal: AbortSignal;
  /** The work that needs no batch. It is done as lines arrive, so that its time is the member's. */
  parse(body: Json): Promise<Line>;
}

/** `height` is the one that a batch has, if the member is honest. */
type Received = Line & { readonly height: bigint | undefined; readonly chars: number };

export class Source {
  receivedBytes = 0;
  readonly #scope: Scope;
  readonly #lines: AsyncGenerator<Received, void>;
  /** The read that was under way when the last group was complete. It never rejects. */
  #next: Promise<Received | Refusal> | undefined;
  #group: Received[] = [];
  #state: "idle" | "reading" | "complete" | Refusal = "idle";
  #dueAtMs = 0;
  #wake = () => {};

  constructor(
    readonly url: string,
    readonly request: Request,
  ) {
    this.#scope = new Scope(request.signal);
    this.#lines = this.#receive();
  }

  get hasLines(): boolean {
    return this.#group.length > 0;
  }

  /** Goes on reading the next group, and calls `wake` once it can be taken. */
  read(wake: () => void): void {
    this.#wake = wake;
    if (this.#state === "idle") void this.#readGroup();
    else if (this.#state !== "reading") wake();
  }

  /** The group, if it is complete, without the batches before `wanted`. Throws once the feed has ended. */
  take(wanted = 0n): Line[] {
    if (this.#state instanceof Refusal) throw this.#state;
    if (this.#state !== "complete") return [];
    this.#state = "idle";
    return this.#group.splice(0).filter(({ height = wanted }) => height >= wanted);
  }

  close(): void {
    this.#scope.close();
  }

  /** A group has all the lines that have arrived when it is due. */
  async #readGroup(): Promise<void> {
    this.#state = "reading";
    let line: Received | Refusal | undefined;
    for (let chars = 0; this.#group.length < MAX_GROUP_LINES && chars < MAX_GROUP_CHARS;) {
      this.#next ??= this.#lines
        .next()
        .then(({ value }) => value ?? new Refusal("unreachable", "The feed ended."), asRefusal);
      const dueInMs = Math.max(this.#dueAtMs - performance.now(), 0);
      line = await (this.hasLines ? within(dueInMs, this.#next) : this.#next);
      if (!line || line instanceof Refusal) break;
      this.#next = undefined;
      this.#group.push(line);
      chars += line.chars;
    }
    this.#dueAtMs = performance.now() + this.request.everyMs;
    this.#state = line instanceof Refusal && !this.hasLines ? line : "complete";
    this.#wake();
  }

  async *#receive(): AsyncGenerator<Received, void> {
    const { body } = await open(this.url, this.request.path, this.#scope.signal);
    let [next, otherChars] = [this.request.firstHeight, 0];
    for await (const text of readLines({ ok: true, status: 200, body: this.#counted(body) })) {
      const body = parseJson(text);
      if (body.type === "error") throw refusalIn(body);
      // Bytes decide which source is kept, so they must be those of batches.
      otherChars = body.type === "batch" ? 0 : otherChars + text.length;
      if (otherChars > MAX_OTHER_CHARS) throw new Refusal("stalled", "The feed sends no batches.");
      const height = body.type === "batch" && next !== undefined ? next++ : undefined;
      yield { ...(await this.request.parse(body)), height, chars: text.length };
    }
  }

  async *#counted(body: AsyncIterable<Uint8Array>): AsyncGenerator<Uint8Array, void> {
    for await (const bytes of body) {
      this.receivedBytes += bytes.length;
      yield bytes;
    }
  }
}
