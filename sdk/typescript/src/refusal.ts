import { ProofError } from "./proof/error.js";

/**
 * Whether to send again: not at all, to another member, or after a while. `check_fate` means that it
 * is unlikely to help, but that the transaction may still settle. No value says that it is dead.
 */
export type Retry = "never" | "check_fate" | "elsewhere" | "later";

/** The table of docs/integrate/errors.md. A faulty server does not get to choose the advice. */
const RETRY = {
  malformed: "never",
  oversized: "never",
  bad_signature: "never",
  wrong_network: "never",
  expired: "check_fate",
  clock_ahead: "check_fate",
  lifetime_too_long: "check_fate",
  ledger_only: "check_fate",
  committee_only: "check_fate",
  bad_plan: "never",
  token_missing: "never",
  token_expired: "never",
  token_invalid: "never",
  rate_limited: "later",
  already_sequenced: "check_fate",
  overloaded: "elsewhere",
  catching_up: "elsewhere",
  stalled: "elsewhere",
  disk_full: "elsewhere",
  ledger_mismatch: "elsewhere",
  segment_full: "later",
  out_of_order: "later",
  shutting_down: "elsewhere",
  no_seat: "elsewhere",
  unreachable: "elsewhere",
  pending: "later",
  not_found: "later",
  pruned: "elsewhere",
  void: "never",
  inbox_full: "later",
  bad_certificate: "never",
  gap: "later",
  fork: "never",
  bad_data: "never",
  wrong_inbox: "never",
  bad_void: "never",
  read_only: "elsewhere",
  unknown_path: "never",
  wrong_method: "never",
  internal: "elsewhere",
} as const satisfies Record<string, Retry>;

/** A stable error code. Its name and meaning never change. */
export type Code = keyof typeof RETRY;

/** A server's no, or the lack of any answer. It means "not taken here", never "not sequenced". */
export class Refusal extends Error {
  override readonly name = "Refusal";
  readonly code: Code;
  readonly retry: Retry;

  /** A code that this version does not know becomes `internal`. */
  constructor(
    code: string,
    message: string,
    readonly retryAfterMs = 0,
  ) {
    super(message);
    this.code = Object.hasOwn(RETRY, code) ? (code as Code) : "internal";
    this.retry = RETRY[this.code];
  }

  toJSON(): object {
    return { ...this, message: this.message };
  }
}

/** Whether to stop sending, once an honest server is known to have said so. */
export function isFinal({ retry }: Refusal): boolean {
  return retry === "never" || retry === "check_fate";
}

/** What an error body says, however little of it is there. */
export function refusalIn({ code, message, retry_after_ms }: Record<string, unknown>): Refusal {
  const retryAfterMs = typeof retry_after_ms === "number" ? retry_after_ms : 0;
  const text = typeof message === "string" ? message : "The server gave no reason.";
  return new Refusal(typeof code === "string" ? code : "internal", text, retryAfterMs);
}

/** A member's answer to a repeat that the pinned file cannot verify, and so is only its word. */
export function confirmedEarlier(): Refusal {
  const why = "It was confirmed in an earlier epoch than that of the committee file.";
  return new Refusal("already_sequenced", why);
}

/** Why a call failed. A bad proof is the server's fault, and says nothing of the request. */
export function asRefusal(error: unknown): Refusal {
  if (error instanceof Refusal) return error;
  if (error instanceof ProofError) {
    return new Refusal("internal", `The answer does not verify: ${error.message}.`);
  }
  return new Refusal("unreachable", `No answer came: ${error}`);
}
