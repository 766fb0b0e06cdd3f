// What a proof says, in words.

import {
  type Committee,
  type LedgerProof,
  type Preconfirmation,
  verifyAbsenceProof,
  verifyEvidence,
  verifyForcedProof,
  verifyForcedReceipt,
  verifyPreconfirmation,
  verifySettlementProof,
} from "@larkspur/sdk";

import { byId, element, preview, type Tone, whole } from "./page.js";

export interface Result {
  tone?: Tone;
  title: string;
  rows?: Record<string, Node | string>;
}

export function showResult(id: string, { tone, title, rows = {} }: Result): void {
  const terms = Object.entries(rows).flatMap(([name, value]) => [
    element("dt", {}, name),
    element("dd", {}, value),
  ]);
  byId(id).replaceChildren(element("h3", { className: tone ?? "" }, title));
  if (terms.length > 0) byId(id).append(element("dl", {}, ...terms));
}

export function ofPreconfirmation(committee: Committee, proof: Preconfirmation): Result {
  const {
    id,
    position,
    transaction,
    inclusion,
    certified: { header, signers },
  } = proof;
  const time = new Date(Number(header.logTimeMs)).toLocaleString("en-GB", {
    dateStyle: "medium",
    timeStyle: "medium",
  });
  const forced = inclusion.slot < header.forced ? ", forced" : "";
  return {
    tone: "good",
    title: `✓ Pre-confirmed at ${position}${forced}`,
    rows: {
      Payload: transaction ? preview(transaction.payload) : "Not in this file",
      Id: hex(id),
      ...(transaction && { Sender: hex(transaction.sender) }),
      Batch: `${whole(header.height)} · ${time}`,
      Signers: `${signers.length} of ${committee.members.length} members`,
    },
  };
}

/** Verifies a file of any kind. Throws a `ProofError` if it is bad. */
export function ofFile(committee: Committee, bytes: Uint8Array): Result {
  const ofLedger = ({ id, position }: LedgerProof, title: string, caveat = ""): Result => ({
    tone: "good",
    title: `✓ ${title} at ${position}${caveat}`,
    rows: { Id: hex(id) },
  });
  switch (String.fromCharCode(...bytes.subarray(0, 4))) {
    case "LKFR":
      return ofLedger(
        verifyForcedReceipt(committee, bytes),
        "Forced: it will settle",
        " or earlier",
      );
    case "LKFP":
      return ofLedger(verifyForcedProof(committee, bytes), "Forced, and final", " or earlier");
    case "LKSP":
      return ofLedger(verifySettlementProof(committee, bytes), "Settled");
    case "LKAP": {
      const { id, transaction } = verifyAbsenceProof(committee, bytes);
      return {
        tone: "warn",
        title: "Genuine proof that it can never settle",
        rows: { Payload: preview(transaction.payload), Id: hex(id) },
      };
    }
    case "LKEV": {
      const { conflict, culprits } = verifyEvidence(committee, bytes);
      const names = culprits.map((member) => committee.members[member]?.name);
      const rows = { Conflict: conflict.replaceAll("_", " "), Culprits: names.join(", ") };
      return { tone: "warn", title: "Genuine evidence: members signed conflicting claims", rows };
    }
    default:
      return ofPreconfirmation(committee, verifyPreconfirmation(committee, bytes));
  }
}

function hex(digits: string): HTMLElement {
  return element("code", {}, digits);
}
