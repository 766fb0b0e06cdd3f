// Proving old entries again under the ledger's present key. A round covers every earlier header by
// hashes alone, so no signature of the old proof is needed, or checked.

import { expectBytes } from "./arguments.js";
import { binary, type Json } from "./http.js";
import type { Committees } from "./proof/epochs.js";
import { ProofError } from "./proof/error.js";
import { checkInclusion, decodePreconfirmation } from "./proof/preconfirmation.js";
import {
  decodeSettlementProof,
  type FinalRound,
  joinSettlement,
  type LedgerProof,
  type Placed,
} from "./proof/settlement.js";

/** What a `.lksp` or `.lkpc` file says, unverified. A damaged one must not cost the others. */
export function claimOf(file: Uint8Array): Placed | undefined {
  expectBytes(file, "each proof");
  try {
    if (new TextDecoder().decode(file.subarray(0, 4)) !== "LKSP")
      return decodePreconfirmation(file);
    const { header, inclusion } = decodeSettlementProof(file);
    return { certified: { header }, inclusion };
  } catch (error) {
    if (error instanceof ProofError) return undefined;
    throw error;
  }
}

/** Whether its path leads to its own header. */
export function isInItsBatch({ certified: { header }, inclusion }: Placed): boolean {
  try {
    checkInclusion(inclusion, header.count, header.entriesRoot);
    return true;
  } catch (error) {
    if (error instanceof ProofError) return false;
    throw error;
  }
}

/** Gives the new proof of each claim that a path proves. `round` is that of `body`, verified. */
export function reanchorer(
  committees: Committees,
  round: FinalRound,
  body: Json,
): (claims: readonly Placed[], headerPath: Uint8Array) => (LedgerProof | undefined)[] {
  const encoded = binary(body, "final_round");
  const join = (claim: Placed, headerPath: Uint8Array) => {
    try {
      return joinSettlement(committees, round, { round: encoded, headerPath }, [claim])[0];
    } catch (error) {
      // The path has proved the header by then, so an unknown epoch is a true one.
      if (error instanceof ProofError && !error.mayNeedClosingProofs) return undefined;
      throw error;
    }
  };
  return (claims, headerPath) => claims.map((claim) => join(claim, headerPath));
}
