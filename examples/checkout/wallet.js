// A customer's wallet. It saves each transaction before it sends it, and signs a payment again only
// once the ledger has proved the first dead. So neither a crash nor a refusal makes it pay twice.

import { mkdir, open, readdir, readFile, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { verifyTransaction } from "@larkspur/sdk";

export class Wallet {
  #sender;
  #dir;
  #client;
  #ledger;

  /** `dir` is this wallet's own, and holds the transactions whose outcome it does not know yet. */
  constructor(sender, dir, client, ledger) {
    this.#sender = sender;
    this.#dir = dir;
    this.#client = client;
    this.#ledger = ledger;
  }

  get account() {
    return this.#sender.publicKey;
  }

  /** Signs and submits a payload, and returns its pre-confirmation. */
  async pay(payload, options) {
    return this.#submit(await this.#sign(payload, options));
  }

  /** Signs a payload, forces it past the committee, and returns the ledger's answer. */
  async force(payload) {
    return this.#force(await this.#sign(payload, { ledgerOnly: true }));
  }

  /** After a crash, finishes what was under way. Call it before the customer can pay again. */
  async resume() {
    await mkdir(this.#dir, { recursive: true });
    const proofs = [];
    for (const name of (await readdir(this.#dir)).filter((name) => name.endsWith(".lktx"))) {
      const saved = verifyTransaction(
        this.#client.committee,
        await readFile(join(this.#dir, name)),
      );
      proofs.push(await (saved.ledgerOnly ? this.#force(saved) : this.#submit(saved)));
    }
    return proofs;
  }

  /** The rename means that a crash leaves the whole file, or nothing that `resume` would read. */
  async #sign(payload, options) {
    const transaction = this.#sender.sign(this.#client.committee, payload, options);
    const path = this.#pathOf(transaction);
    await mkdir(this.#dir, { recursive: true });
    await writeFile(`${path}.new`, transaction.bytes, { flush: true });
    await rename(`${path}.new`, path);
    const directory = await open(this.#dir);
    await directory.sync().finally(() => directory.close());
    return transaction;
  }

  async #submit(transaction) {
    const outcome = await this.#client.submit(transaction);
    if (outcome.status === "confirmed") return this.#finish(transaction, outcome.preconfirmation);
    if (outcome.refusal.retry === "never") throw outcome.refusal;
    console.log("  no pre-confirmation: the wallet asks the ledger for its fate");
    const { status, inclusion } = await this.#ledger.waitFate(transaction);
    console.log(`  ${status}: it ${status === "dead" ? "signs again" : "fetches the proof"}`);
    if (status === "settled") {
      return this.#finish(transaction, await this.#client.lookup(inclusion.position));
    }
    // Removed first: after a crash, two files for one payment would each be made good.
    await rm(this.#pathOf(transaction));
    return this.pay(transaction.payload, { committeeOnly: transaction.committeeOnly });
  }

  async #force(transaction) {
    try {
      return await this.#finish(transaction, await this.#ledger.force(transaction));
    } catch (error) {
      const isDead =
        error.code === "expired" && (await this.#ledger.waitFate(transaction)).status === "dead";
      if (isDead) await rm(this.#pathOf(transaction));
      throw error;
    }
  }

  /** The proof takes the transaction's place, so the wallet always knows what it has paid. */
  async #finish(transaction, proof) {
    await writeFile(join(this.#dir, `${transaction.id}.proof`), proof.bytes, { flush: true });
    await rm(this.#pathOf(transaction));
    return proof;
  }

  #pathOf({ id }) {
    return join(this.#dir, `${id}.lktx`);
  }
}
