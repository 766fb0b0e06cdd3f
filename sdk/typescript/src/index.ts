// Offline: nothing under proof/ uses the network.
export { type Batch, type Entry, verifyBatch } from "./proof/batch.js";
export type { Hex } from "./proof/codec.js";
export type { Contract, Member, Parameters, Schemes } from "./proof/committee-file.js";
export { Committee } from "./proof/committee.js";
export {
  type ClosingProof,
  Committees,
  type Trusted,
  verifyCertifiedHeader,
} from "./proof/epochs.js";
export { ProofError, type ProofErrorCode } from "./proof/error.js";
export {
  type Claim,
  type Conflict,
  findEvidence,
  type Verdict,
  verifyEvidence,
} from "./proof/evidence.js";
export {
  type CertificateKind,
  type CertifiedHeader,
  type ConfirmedHeader,
  end,
  endIndex,
  follows,
  type Header,
  mayLeadTo,
} from "./proof/header.js";
export type { Opening } from "./proof/opening.js";
export { type ExpectedPayment, type Paid, verifyPayment } from "./proof/payment.js";
export { Position, UpperBound } from "./proof/position.js";
export { type Preconfirmation, verifyPreconfirmation } from "./proof/preconfirmation.js";
export {
  type AbsenceProof,
  type FinalRound,
  type Inbox,
  type LedgerProof,
  verifyAbsenceProof,
  verifyFinalRound,
  verifyForcedProof,
  verifyForcedReceipt,
  verifyInbox,
  verifySettlementProof,
} from "./proof/settlement.js";
export type { Scheme, Succession } from "./proof/succession.js";
export { type Transaction, verifyTransaction } from "./proof/transaction.js";
export { Order, type OrderFields } from "./order.js";
export { RemoteSender, Sender, type SignOptions } from "./sender.js";
export { Verifier } from "./verifier.js";

// Online.
export { type CallOptions, Client, type ClientOptions, type Outcome } from "./client.js";
export { forcingCall } from "./ethereum.js";
export type { FeedEvent, FollowOptions } from "./feed.js";
export type { Key } from "./http.js";
export {
  type Fate,
  Ledger,
  type LedgerOptions,
  type Stage,
  type InclusionStatus,
} from "./ledger.js";
export type { OrderedStream, StreamOptions } from "./ordered.js";
export type { FindOptions, Page } from "./pages.js";
export type { RestartWindow } from "./restart.js";
export { SettledElsewhere } from "./settled.js";
export { type Code, Refusal, type Retry } from "./refusal.js";
export type { Token } from "./transport.js";
export { ForkError, SafetyViolation } from "./violation.js";
export { type Payment, Wallet, type WalletOptions } from "./wallet.js";
