// How to verify each section of the vectors, and how to describe the result as they do.

import * as sdk from "@larkspur/sdk";

import { toHex } from "./vectors.js";

const placed = ({ id, position }) => ({ id, position: `${position}` });
const certified = ({ header: { count, digest, first, height }, signers }) => ({
  count,
  digest,
  first: `${first}`,
  height: `${height}`,
  signers,
});
const round = ({ digest, round, settledDigest, settledHead, settledHeight, settledLogTimeMs }) => ({
  digest,
  round: `${round}`,
  settled_digest: settledDigest,
  settled_log_time_ms: `${settledLogTimeMs}`,
  settled_head: `${settledHead}`,
  settled_height: `${settledHeight}`,
});

/** For each section: its verifier, and how to say its result as the vectors do. */
export const SECTIONS = {
  transactions: [
    sdk.verifyTransaction,
    ({ after, committeeOnly, expiryMs, id, ledgerOnly, payload, sender }) => ({
      ...(after && { after }),
      committee_only: committeeOnly,
      expiry_ms: `${expiryMs}`,
      id,
      ledger_only: ledgerOnly,
      payload: toHex(payload),
      sender,
    }),
  ],
  certified_headers: [sdk.verifyCertifiedHeader, certified],
  preconfirmations: [
    sdk.verifyPreconfirmation,
    (proof) => ({ ...placed(proof), certificate: proof.certified.kind }),
  ],
  batches: [
    sdk.verifyBatch,
    (batch) => ({
      ...certified(batch.certified),
      entries: batch.entries.map(({ position, transaction: { id } }) => placed({ id, position })),
    }),
  ],
  final_rounds: [sdk.verifyFinalRound, round],
  inboxes: [
    sdk.verifyInbox,
    (inbox) => ({ ...round(inbox.round), ids: inbox.transactions.map(({ id }) => id) }),
  ],
  forced_receipts: [sdk.verifyForcedReceipt, placed],
  forced_proofs: [sdk.verifyForcedProof, placed],
  settlement_proofs: [sdk.verifySettlementProof, placed],
  absence_proofs: [sdk.verifyAbsenceProof, ({ id, round }) => ({ id, round: `${round.round}` })],
  evidence: [sdk.verifyEvidence, ({ conflict, culprits }) => ({ conflict, culprits })],
};

export const describeCommittee = ({ fingerprint, maxFaulty, members, quorum }) => ({
  fingerprint,
  max_faulty: maxFaulty,
  members: members.length,
  quorum,
});

/** The sections that `Verifier` has a method for. */
export const ASYNC_METHODS = {
  transactions: "transaction",
  certified_headers: "certifiedHeader",
  preconfirmations: "preconfirmation",
  batches: "batch",
};
