// A merchant's check of the proof that a customer hands over.

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

import { decode, type Hex, Reader } from "./codec.js";
import { Committees, type Trusted } from "./epochs.js";
import { ensure } from "./error.js";
import { withJson } from "./json.js";
import { type Position, UpperBound } from "./position.js";
import { type Preconfirmation, verifyPreconfirmation } from "./preconfirmation.js";
import {
  type FinalRound,
  type LedgerProof,
  readFinalRound,
  verifyForcedProof,
  verifySettlementProof,
} from "./settlement.js";
import { checkSigned, readTransaction, type Transaction } from "./transaction.js";

/** A transaction that has a position for ever. */
export interface Paid {
  readonly transaction: Transaction;
  /** For a bound, `Ledger.waitSettled` with the transaction's id gives the exact position. */
  readonly position: Position | UpperBound;
  /** The file that proves it: a pre-confirmation, a settlement proof or a forced proof. */
  readonly proof: Uint8Array;
  /** The proof, if it is a pre-confirmation. The other two are final already. */
  readonly preconfirmation?: Preconfirmation | undefined;
}

export interface ExpectedPayment {
  /** The payer's public key, or `null` if anyone may pay. */
  readonly sender: Hex | null;
  /** The whole payload. Put a reference of your own in it, or one payment could serve for two orders. */
  readonly payload: Uint8Array | string;
  /** The signed transaction. The ledger's proofs need it, as they name only its id. */
  readonly transaction?: Uint8Array | undefined;
  /** On Ethereum they also need the contract's digest of their round. `Ledger.verifyPayment` gets it. */
  readonly roundDigest?: Hex | undefined;
}

/** Verifies, with no network, that `proof` is of the expected payment. Throws a `ProofError` if not. */
export function verifyPayment(
  trusted: Trusted,
  proof: Uint8Array,
  expected: ExpectedPayment,
): Paid {
  const { sender, payload } = expected;
  if (sender === undefined || payload === undefined) {
    throw new TypeError("give the payload that you expect, and the sender, or null for anyone");
  }
  const magic = magicOf(proof);
  const verifyFinal = magic === "LKFP" ? verifyForcedProof : verifySettlementProof;
  const preconfirmation = ["LKFP", "LKSP"].includes(magic)
    ? undefined
    : verifyPreconfirmation(trusted, proof);
  const proved = preconfirmation ?? verifyFinal(trusted, proof, expected.roundDigest);
  const transaction =
    preconfirmation?.transaction ??
    (expected.transaction &&
      checkSigned(Committees.from(trusted).newest, decode(expected.transaction, readTransaction)));
  ensure(!!transaction, "mismatch", "the proof does not show what was paid");
  ensure(transaction.id === proved.id, "mismatch", "the proof is of another transaction");
  const isFromSender = sender === null || transaction.sender === sender.toLowerCase();
  ensure(isFromSender, "mismatch", "the payment is from another sender");
  ensure(hasPayload(transaction, payload), "mismatch", "the payment has another payload");
  return withJson({ ...paidBy(transaction, proved), preconfirmation });
}

/** What a verified proof of this transaction shows. */
export function paidBy(transaction: Transaction, { position, bytes }: LedgerProof): Paid {
  const isBound = magicOf(bytes) === "LKFP" && !transaction.ledgerOnly;
  return { transaction, position: isBound ? new UpperBound(position) : position, proof: bytes };
}

/** The round that a settlement proof or a forced proof rests on, unverified. */
export function roundIn(proof: Uint8Array): FinalRound | undefined {
  if (!["LKFP", "LKSP"].includes(magicOf(proof))) return undefined;
  return readFinalRound(new Reader(proof.subarray(5)));
}

function magicOf(proof: Uint8Array): string {
  return String.fromCharCode(...proof.subarray(0, 4));
}

/** Whole bytes are compared, so no payload can read one way here and another way elsewhere. */
function hasPayload(transaction: Transaction, payload: Uint8Array | string): boolean {
  return equalBytes(
    transaction.payload,
    typeof payload === "string" ? utf8ToBytes(payload) : payload,
  );
}
