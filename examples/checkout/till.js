// The merchant's side. `accept` needs only the committee file. `outcome` asks the shop's own copy
// of the payments application.

import { randomUUID } from "node:crypto";

import {
  ProofError,
  verifyForcedProof,
  verifyPreconfirmation,
  verifySettlementProof,
  verifyTransaction,
} from "@larkspur/sdk";

/** By the magic that begins each file. */
const FINAL_PROOFS = new Map([
  ["LKSP", verifySettlementProof],
  ["LKFP", verifyForcedProof],
]);

export class Till {
  #committee;
  #account;
  #payments;
  /** From an order's reference to its payload and, once paid, the proof. A shop would use a database. */
  #orders = new Map();

  constructor(committee, account, payments) {
    this.#committee = committee;
    this.#account = account;
    this.#payments = payments;
  }

  /**
   * Opens an order, and returns the payload that pays it: what a QR code would hold. The reference
   * is random, so no payment made before now can be for this order.
   */
  ringUp(cents) {
    const reference = randomUUID();
    const payload = `pay ${cents} ${this.#account} ${reference}`;
    this.#orders.set(reference, { payload, proof: undefined });
    return { reference, payload };
  }

  /**
   * Is this order's payment in the log? Judges the file that a customer hands over: a pre-confirmation,
   * or else the ledger's final proof together with the transaction.
   */
  accept(reference, file, transactionFile) {
    const order = this.#orders.get(reference);
    if (!order) return refuse("there is no such order");
    if (order.proof) return refuse("this order already has a payment");

    let proof;
    try {
      proof = this.#verify(file, transactionFile);
    } catch (error) {
      if (error instanceof ProofError) return refuse(`not genuine: ${error.message}`);
      throw error;
    }
    if (!proof.transaction) return refuse("the file does not show what was paid");
    // Whole bytes are compared, so no payload can read one way here and another way elsewhere.
    if (!Buffer.from(order.payload).equals(proof.transaction.payload)) {
      return refuse("genuine, but not the payment for this order");
    }

    order.proof = proof;
    return { accepted: true, position: proof.position, payer: proof.transaction.sender };
  }

  /**
   * Did the accepted payment succeed? Returns `succeeded`, why it failed, or `pending`. After a
   * failure the customer may pay again.
   */
  async outcome(reference) {
    const order = this.#orders.get(reference);
    const { proof } = order;
    const result = await this.#payments.result(proof.id);
    if (!result) return "pending";
    if (result.outcome !== "succeeded" && order.proof === proof) order.proof = undefined;
    return result.outcome;
  }

  #verify(file, transactionFile) {
    const verifyFinal = FINAL_PROOFS.get(Buffer.from(file.subarray(0, 4)).toString());
    if (!verifyFinal) return verifyPreconfirmation(this.#committee, file);
    const proof = verifyFinal(this.#committee, file);
    const transaction = transactionFile && verifyTransaction(this.#committee, transactionFile);
    return transaction?.id === proof.id ? { ...proof, transaction } : proof;
  }
}

function refuse(reason) {
  return { accepted: false, reason };
}
