// The merchant's side. `accept` needs only the committee file, and asks the network about changes
// of committee. `outcome` asks the shop's own copy of the payments application.

import { randomUUID } from "node:crypto";

import { Ledger, ProofError, Refusal } from "@larkspur/sdk";

export class Till {
  #ledger;
  #account;
  #payments;
  /** From an order's reference to its payload and, once paid, the proof. A shop would use a database. */
  #orders = new Map();

  /** On a network that settles on Ethereum, `ethereumUrl` is a node that the shop trusts. */
  constructor(committee, account, payments, ethereumUrl) {
    this.#ledger = new Ledger(committee, undefined, { ethereumUrl });
    this.#account = account;
    this.#payments = payments;
  }

  /**
   * Opens an order, and returns its invoice: what a QR code would hold. A customer who scans that
   * twice, or with two phones, pays once. The reference is random,
   * so no payment made before now can be for this order.
   */
  ringUp(cents) {
    const reference = randomUUID();
    const payload = `pay ${cents} ${this.#account} ${reference}`;
    this.#orders.set(reference, { payload, paid: undefined });
    return { reference, deadlineMs: Date.now() + 240_000, payload };
  }

  /**
   * Is this order's payment in the log? Judges the file that a customer hands over: a pre-confirmation,
   * or else the ledger's final proof together with the transaction.
   */
  async accept(reference, file, transactionFile) {
    const order = this.#orders.get(reference);
    if (!order) return refuse("there is no such order");

    try {
      const expected = { sender: null, payload: order.payload, transaction: transactionFile };
      const paid = await this.#ledger.verifyPayment(file, expected);
      if (order.paid) return refuse("this order already has a payment");
      order.paid = paid;
    } catch (error) {
      // These say nothing against the proof.
      if (error instanceof Refusal || error.mayNeedClosingProofs) {
        return refuse("the till is offline: show the same file again");
      }
      if (error instanceof ProofError) return refuse(error.message);
      throw error;
    }
    return { accepted: true, position: order.paid.position };
  }

  /**
   * Did the accepted payment succeed? Returns `succeeded`, why it failed, or `pending`. After a
   * failure the order is open again, for a payment with another deadline.
   */
  async outcome(reference) {
    const order = this.#orders.get(reference);
    const { paid } = order;
    const result = await this.#payments.result(paid.transaction.id);
    if (!result) return "pending";
    if (result.outcome !== "succeeded" && order.paid === paid) order.paid = undefined;
    return result.outcome;
  }
}

function refuse(reason) {
  return { accepted: false, reason };
}
