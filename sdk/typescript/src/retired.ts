// A key that the ledger has retired may have leaked, and can then sign anything under any date (H16).

import { Reader } from "./proof/codec.js";
import type { Committee } from "./proof/committee.js";
import { ensure } from "./proof/error.js";
import type { Position } from "./proof/position.js";
import { decodeSettlementProof, type LedgerProof, readFinalRound } from "./proof/settlement.js";
import { takeSignature } from "./proof/succession.js";
import { Refusal } from "./refusal.js";

const magicOf = (file: Uint8Array) => String.fromCharCode(...file.subarray(0, 4));

/** The ledger's signature in a verified file. A pre-confirmation has none. */
export function signatureIn(file: Uint8Array): Uint8Array | undefined {
  const reader = new Reader(file.subarray(5));
  switch (magicOf(file)) {
    case "LKFP":
    case "LKSP":
      return readFinalRound(reader).signature;
    case "LKAP":
      readFinalRound(reader);
      return takeSignature(reader);
    case "LKFR":
      reader.id();
      reader.position();
      return takeSignature(reader);
    default:
      return undefined;
  }
}

/**
 * For a verified answer from the ledger's URL. The true ledger gives none under a retired key (H6), and
 * a follower only until it has caught up, so that is no answer.
 */
export function requirePresentKey(newest: Committee, signature: Uint8Array | undefined): void {
  if (signature && newest.hasRetiredSigner(signature)) {
    throw new Refusal("catching_up", "Its answer is signed by a key that the ledger has retired.");
  }
}

/**
 * If a retired key has signed a verified settlement proof or forced proof, the ledger must prove as much
 * under its present key (H17). Ids are forgotten sooner than positions, so the id is looked up only for
 * a forced slot, whose transaction may have come earlier.
 */
export async function confirmIfRetired(
  newest: Committee,
  old: LedgerProof,
  lookUp: (key: Position | string) => Promise<LedgerProof | undefined>,
): Promise<void> {
  if (!newest.hasRetiredSigner(signatureIn(old.bytes)!)) return;
  const header = settledHeaderIn(old.bytes);
  const inPlace = await lookUp(old.position).catch((error: unknown) => {
    if (error instanceof Refusal && error.code === "void") return undefined;
    throw error;
  });
  const found = inPlace ?? (header ? undefined : await lookUp(old.id));
  if (!found || !signatureIn(found.bytes)) {
    throw new Refusal(
      "not_found",
      "A retired key has signed it, and the ledger has not confirmed it.",
    );
  }
  // An id has only one forced slot, so only a place that the committee gave it can be earlier.
  const order = found.position.compare(old.position);
  const agrees =
    found.id === old.id &&
    (order === 0 || (order < 0 && isSequenced(found.bytes))) &&
    (!header || header === settledHeaderIn(found.bytes));
  ensure(agrees, "retired_key", "a retired key has signed it, and the ledger contradicts it");
}

function isSequenced(file: Uint8Array): boolean {
  if (magicOf(file) !== "LKSP") return false;
  const { header, inclusion } = decodeSettlementProof(file);
  return inclusion.slot >= header.forced;
}

function settledHeaderIn(file: Uint8Array): string | undefined {
  return magicOf(file) === "LKSP" ? decodeSettlementProof(file).header.digest : undefined;
}
