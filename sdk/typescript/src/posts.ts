// Submitting to one member over HTTP. What is submitted in one turn of the event loop shares a request.

import { concatBytes } from "@noble/hashes/utils.js";

import { fromBase64, toBase64 } from "#primitives";

import { type Json, post, readJson, readJsonList } from "./http.js";
import type { CertificateKind } from "./proof/header.js";
import type { Transaction } from "./proof/transaction.js";
import { Refusal, refusalIn } from "./refusal.js";
import { nextTurn } from "./time.js";
import { currentToken, type Token } from "./transport.js";

/** Well within a member's limits, which are 1,000 and 1 MiB of base64. */
const MAX_GROUP_TRANSACTIONS = 500;
const MAX_GROUP_BYTES = 512 << 10;
/** The longest certificate of ML-DSA-65, in base64. Each transaction may be in a batch of its own. */
const MAX_CERTIFICATE_CHARS = 222_000;

interface Group {
  readonly transactions: Transaction[];
  readonly answers: Promise<Json[]>;
  readonly controller: AbortController;
  bytes: number;
  cancelled: number;
}

export class Posts {
  #hasPostedThisTurn = false;
  #filling: Group | undefined;
  /** The newest group, until it has its answers. */
  #unanswered: Group | undefined;
  #takesGroups = true;

  constructor(
    readonly url: string,
    readonly token: Token | undefined,
    readonly certificate: CertificateKind,
    /** Whether the newest known committee certifies with BLS. */
    readonly isBls: () => boolean,
    /** For a stream, which submits only while `keepsOrder` holds. */
    readonly inTurn = false,
  ) {}

  /** Whether a transaction would join the only request that has no answer yet, or begin one. */
  get keepsOrder(): boolean {
    return this.#takesGroups && this.#unanswered === this.#filling;
  }

  /**
   * The member's confirmation, not verified. The first transaction of a turn goes at once, alone,
   * unless it is a stream's.
   */
  async submit(transaction: Transaction, signal: AbortSignal): Promise<Json> {
    if (this.#hasPostedThisTurn || this.inTurn) {
      try {
        return await this.#join(transaction, signal);
      } catch (error) {
        // Clients are upgraded before members, and the first release takes only one at a time.
        if (!(error instanceof Refusal && error.code === "unknown_path")) throw error;
        this.#takesGroups = false;
      }
    } else {
      this.#hasPostedThisTurn = true;
      void nextTurn().then(() => (this.#hasPostedThisTurn = false));
    }
    const body = { transaction: toBase64(transaction.bytes) };
    return readJson(await this.#post("/v1/transactions", body, signal));
  }

  async #join(transaction: Transaction, signal: AbortSignal): Promise<Json> {
    const group = (this.#filling ??= this.#newGroup());
    const number = group.transactions.push(transaction) - 1;
    group.bytes += transaction.bytes.length;
    if (number + 1 >= MAX_GROUP_TRANSACTIONS || group.bytes >= MAX_GROUP_BYTES)
      this.#filling = undefined;
    signal.addEventListener("abort", () => {
      if (++group.cancelled < group.transactions.length) return;
      if (this.#filling === group) this.#filling = undefined;
      group.controller.abort();
    });
    const answer = completed(await group.answers, number);
    this.#takesGroups = true;
    if (!answer?.preconfirmation) throw refusalIn(answer ?? {});
    return answer;
  }

  #newGroup(): Group {
    const controller = new AbortController();
    const send = async () => {
      if (this.#filling === group) this.#filling = undefined;
      const transactions = group.transactions.map(({ bytes }) => toBase64(bytes));
      const response = await this.#post("/v1/submissions", { transactions }, controller.signal);
      return readJsonList(response, this.isBls() ? 0 : transactions.length * MAX_CERTIFICATE_CHARS);
    };
    const answers = nextTurn()
      .then(send)
      .finally(() => {
        if (this.#unanswered === group) this.#unanswered = undefined;
      });
    const group: Group = { transactions: [], answers, controller, bytes: 0, cancelled: 0 };
    return (this.#unanswered = group);
  }

  async #post(path: string, body: Json, signal: AbortSignal) {
    const token = await currentToken(this.token, this.url);
    return post(this.url, path, signal, { ...body, certificate: this.certificate }, token);
  }
}

/** A long certificate comes once in a list. The other answers of its batch continue the one that has it. */
function completed(answers: Json[], number: number): Json | undefined {
  const { continues, shared_bytes: shared, rest } = answers[number] ?? {};
  const first = typeof continues === "number" ? answers[continues]?.preconfirmation : undefined;
  if (typeof first !== "string" || typeof shared !== "number" || typeof rest !== "string") {
    return answers[number];
  }
  try {
    // Base64 has four digits for three bytes, so all but the last few shared bytes stay as they are.
    const digits = 4 * Math.floor(shared / 3);
    const odd = fromBase64(first.slice(digits, digits + 4)).subarray(0, shared % 3);
    return {
      preconfirmation: first.slice(0, digits) + toBase64(concatBytes(odd, fromBase64(rest))),
    };
  } catch {
    throw new Refusal("internal", "The answer is not in base64.");
  }
}
