// What a proof says, in words.

import {
  type Committee,
  type InclusionStatus,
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
    certified: { header, kind, signers },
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
      Batch: `${whole(header.height)} · ${time}${forced}`,
      Signers: `${signers.length} of ${committee.members.length} members`,
      Certificate: kind === "early" ? "Early: look its position up for the final one" : "Final",
    },
  };
}

/** What the ledger has signed. */
export function ofInclusion({ stage, id, position }: InclusionStatus): Result {
  const titles = {
    accepted: `Forced: it will settle at ${position} or earlier`,
    posted: `Pre-confirmed at ${position}, and posted to the ledger`,
    settled_ahead: `Forced, and final at ${position} or earlier`,
    settled: `Settled at ${position}`,
  };
  return { tone: "good", title: `✓ ${titles[stage]}`, rows: { Id: hex(id) } };
}

/** Verifies a file of any kind. Throws a `ProofError` if it is bad. */
export function ofFile(committee: Committee, bytes: Uint8Array): Result {
  switch (String.fromCharCode(...bytes.subarray(0, 4))) {
    case "LKFR":
      return ofInclusion({ stage: "accepted", ...verifyForcedReceipt(committee, bytes) });
    case "LKFP":
      return ofInclusion({ stage: "settled_ahead", ...verifyForcedProof(committee, bytes) });
    case "LKSP":
      return ofInclusion({ stage: "settled", ...verifySettlementProof(committee, bytes) });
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
      const unnamed = "More than f, but naming them takes one batch of the rival chain";
      const rows = {
        Conflict: conflict.replaceAll("_", " "),
        Culprits: names.join(", ") || unnamed,
      };
      return { tone: "warn", title: "Genuine evidence: members signed conflicting claims", rows };
    }
    default:
      return ofPreconfirmation(committee, verifyPreconfirmation(committee, bytes));
  }
}

function hex(digits: string): HTMLElement {
  return element("code", {}, digits);
}
