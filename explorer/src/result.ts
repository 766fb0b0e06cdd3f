// What a proof says, in words.

import {
  type Committees,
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

export function ofPreconfirmation(committees: Committees, proof: Preconfirmation): Result {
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
      ...(transaction?.after && { Follows: hex(transaction.after) }),
      Batch: `${whole(header.height)} · ${time}${forced}`,
      Signers: `${signers.length} of ${committees.nearest(header.epoch).members.length} members`,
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
export function ofFile(committees: Committees, bytes: Uint8Array): Result {
  switch (String.fromCharCode(...bytes.subarray(0, 4))) {
    case "LKFR":
      return ofInclusion({ stage: "accepted", ...verifyForcedReceipt(committees, bytes) });
    case "LKFP":
      return ofInclusion({ stage: "settled_ahead", ...verifyForcedProof(committees, bytes) });
    case "LKSP":
      return ofInclusion({ stage: "settled", ...verifySettlementProof(committees, bytes) });
    case "LKAP": {
      const { id, transaction } = verifyAbsenceProof(committees, bytes);
      return {
        tone: "warn",
        title: "Genuine proof that it can never settle",
        rows: { Payload: preview(transaction.payload), Id: hex(id) },
      };
    }
    case "LKEV": {
      const { conflict, culprits, epoch } = verifyEvidence(committees, bytes);
      const names = culprits.map((member) => committees.nearest(epoch).members[member]?.name);
      const unnamed =
        "More than f, but naming them takes an opening, or a certificate with no voucher";
      const rows = {
        Conflict: conflict.replaceAll("_", " "),
        Culprits: names.join(", ") || unnamed,
      };
      return { tone: "warn", title: "Genuine evidence: members signed conflicting claims", rows };
    }
    case "LKCP":
      committees.learn(bytes);
      return {
        tone: "good",
        title: `✓ The committees are known up to epoch ${committees.newest.epoch}`,
      };
    default:
      return ofPreconfirmation(committees, verifyPreconfirmation(committees, bytes));
  }
}

function hex(digits: string): HTMLElement {
  return element("code", {}, digits);
}
