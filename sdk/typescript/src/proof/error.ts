/** Why bytes were rejected. The names are those of docs/spec/formats.md, section 1. */
export type ProofErrorCode =
  | "malformed"
  | "version"
  | "wrong_network"
  | "wrong_epoch"
  | "outside_epoch"
  | "rival_closing"
  | "oversized"
  | "too_few_signers"
  | "not_final"
  | "bad_signature"
  | "retired_key"
  | "unknown_ledger_key"
  | "mismatch"
  | "outside_lifetime"
  | "future_time"
  | "premature"
  | "needs_chain"
  | "not_on_chain"
  | "no_conflict"
  | "bad_committee";

/** The only thing that a verifier throws, whatever bytes it is given. */
export class ProofError extends Error {
  override readonly name = "ProofError";

  constructor(
    readonly code: ProofErrorCode,
    message: string,
  ) {
    super(message);
  }

  /** Whether a genuine proof fails so, if its epoch or the ledger's key is not known. */
  get mayNeedClosingProofs(): boolean {
    return this.code === "wrong_epoch" || this.code === "unknown_ledger_key";
  }
}

/** Throws unless `condition` holds. `otherwise` says what is wrong if it does not. */
export function ensure(
  condition: boolean,
  code: ProofErrorCode,
  otherwise: string,
): asserts condition {
  if (!condition) throw new ProofError(code, otherwise);
}
