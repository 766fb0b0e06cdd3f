// The merchant's side. It has the committee file, and no network.

import { randomUUID } from "node:crypto";

import { ProofError, verifyPreconfirmation } from "@larkspur/sdk";

export class Till {
  #committee;
  #merchant;
  /** From an order's reference to its payload and, once paid, the proof. A shop would use a database. */
  #orders = new Map();

  constructor(committee, merchant) {
    this.#committee = committee;
    this.#merchant = merchant;
  }

  /**
   * Opens an order, and returns the payload that pays it: what a QR code would hold. The reference
   * is random, so no payment made before now can be for this order.
   */
  ringUp(cents) {
    const reference = randomUUID();
    const payload = JSON.stringify({ pay: this.#merchant, cents, reference });
    this.#orders.set(reference, { payload, proof: undefined });
    return { reference, payload };
  }

  /** Judges the file that a customer hands over for an order. */
  accept(reference, file) {
    const order = this.#orders.get(reference);
    if (!order) return refuse("there is no such order");
    if (order.proof) return refuse("this order is already paid");

    let proof;
    try {
      proof = verifyPreconfirmation(this.#committee, file);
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
}

function refuse(reason) {
  return { accepted: false, reason };
}
