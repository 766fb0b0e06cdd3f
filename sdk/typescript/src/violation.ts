import type { Preconfirmation } from "./proof/preconfirmation.js";

/** A pre-confirmation conflicts with a final certificate. More than f members are faulty. */
export class SafetyViolation extends Error {
  override readonly name = "SafetyViolation";

  /**
   * `evidence` is an `.lkev` file. Keep it. It names the culprits, except that for an early
   * certificate it may take `Ledger.waitHonoured` to do so.
   */
  constructor(
    readonly preconfirmation: Preconfirmation,
    readonly evidence: Uint8Array,
  ) {
    super(`A log has been certified without ${preconfirmation.id} at ${preconfirmation.position}.`);
  }
}

/** A quorum signed two headers that fit on no one chain. More than f members are faulty. */
export class ForkError extends Error {
  override readonly name = "ForkError";

  /** `evidence` is an `.lkev` file. Keep it. */
  constructor(readonly evidence: Uint8Array) {
    super("The committee has certified a fork.");
  }
}
