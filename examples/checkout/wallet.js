// A customer's wallet. It saves each transaction before it sends it, and keeps it until it is proved
// dead, or the caller has closed the payment. Only then does it sign that payload again. So neither a
// crash nor a refusal makes it pay twice.

import { createHash } from "node:crypto";
import * as fs from "node:fs";
import { dirname, join, resolve } from "node:path";

import { Refusal, verifyTransaction } from "@larkspur/sdk";

export class Wallet {
  #sender;
  #dir;
  #client;
  #ledger;
  /** The payments that are under way, by payload. */
  #paying = new Map();

  /** `dir` is this wallet's own, and holds the transactions of the payments that are still open. */
  constructor(sender, dir, client, ledger) {
    this.#sender = sender;
    this.#dir = dir;
    this.#client = client;
    this.#ledger = ledger;
    fs.mkdirSync(dir, { recursive: true });
    // A power cut must not take a new directory's name, or a file that a crash has left unsynced.
    // An earlier process may have made any directory whose parent is writable, and then crashed.
    let it = resolve(dir);
    syncDirectory(it);
    do syncDirectory((it = dirname(it)));
    while (it !== dirname(it) && isWritable(dirname(it)));
  }

  get account() {
    return this.#sender.publicKey;
  }

  /**
   * Signs and submits a payload, and returns its pre-confirmation, or the ledger's proof if no member
   * has one. Either has the `transaction`. Until `close`, the same payload is the same payment.
   *
   * It throws `NotPaid` once the payment can never be made. After any other error it may yet be.
   */
  async pay(payload, options) {
    const send = () => this.#send(this.#savedOrSigned(payload, options));
    return this.finalProof(await this.#once(payload, send));
  }

  /**
   * Like `pay`, but past the committee, even if `pay` is stuck. It returns the ledger's answer at once.
   * A till takes no mere receipt: give that to `finalProof`.
   */
  async force(payload) {
    const paying = this.#paying.get(keyOf(payload));
    const transaction = this.#savedOrSigned(payload, { ledgerOnly: true });
    if (!paying) return this.#once(payload, () => this.#force(transaction));
    // Only the call that is under way may decide that the transaction is dead.
    return this.#ledger.force(transaction).then(
      (proof) => this.#finish(transaction, proof),
      (error) => (error.code === "expired" ? paying : Promise.reject(error)),
    );
  }

  /** Any proof but a receipt is returned as it is. For a receipt, this waits until its round closes. */
  async finalProof(proof) {
    if (proof.stage !== "accepted") return proof;
    const { status, inclusion } = await this.#ledger.waitFate(proof.transaction);
    if (status !== "settled") throw new Error(`the ledger has broken its receipt for ${proof.id}`);
    return this.#finish(proof.transaction, inclusion);
  }

  /** Call it once a proof has been handed over. Paying that payload again is then a new payment. */
  close({ transaction }) {
    // It has been closed before, and what is under way for its payload is another payment.
    if (!fs.existsSync(this.#pathOf(transaction))) return;
    this.#paying.delete(keyOf(transaction.payload));
    this.#forget(transaction);
  }

  /**
   * After a crash, returns the proofs of all open payments. It waits for as long as the committee is
   * silent, but that holds up no other payment.
   */
  async resume() {
    const resumed = this.#saved().map((transaction) =>
      this.#once(transaction.payload, () => this.#send(transaction))
        .then((proof) => this.finalProof(proof))
        .catch((error) => {
          if (!(error instanceof NotPaid)) throw error;
          console.log(`  ${transaction.id} was not paid: ${error.code}`);
        }),
    );
    return (await Promise.all(resumed)).filter(Boolean);
  }

  /** A second call for one payload shares the outcome of the first. */
  #once(payload, pay) {
    const key = keyOf(payload);
    if (!this.#paying.has(key)) {
      const paying = pay().finally(() => {
        if (this.#paying.get(key) === paying) this.#paying.delete(key);
      });
      this.#paying.set(key, paying);
    }
    return this.#paying.get(key);
  }

  #saved() {
    const names = fs.readdirSync(this.#dir).filter((name) => name.endsWith(".lktx"));
    const files = names.map((name) => fs.readFileSync(join(this.#dir, name)));
    return files.map((file) => verifyTransaction(this.#client.committee, file));
  }

  /** The rename means that a crash leaves the whole file, or nothing that `resume` would read. */
  #savedOrSigned(payload, options) {
    const saved = this.#saved().find((it) => Buffer.from(payload).equals(it.payload));
    if (saved) return saved;
    const transaction = this.#sender.sign(this.#client.committee, payload, options);
    const path = this.#pathOf(transaction);
    fs.writeFileSync(`${path}.new`, transaction.bytes, { flush: true });
    fs.renameSync(`${path}.new`, path);
    syncDirectory(this.#dir);
    return transaction;
  }

  async #send(transaction) {
    if (transaction.ledgerOnly) return this.#force(transaction);
    const outcome = await this.#client.submit(transaction);
    if (outcome.status === "confirmed") return this.#finish(transaction, outcome.preconfirmation);
    // Whatever the refusal, a faulty member may have kept the transaction, and may still send it.
    console.log("  no pre-confirmation: the wallet asks the ledger for its fate");
    const { status, inclusion } = await this.#ledger.waitFate(transaction);
    if (status === "settled") {
      console.log("  settled: it fetches the proof");
      return this.#finish(transaction, await this.#bestProof(inclusion));
    }
    // Removed first: after a crash, two files for one payment would each be made good.
    this.#forget(transaction);
    if (outcome.refusal.retry === "never") throw new NotPaid(outcome.refusal);
    console.log("  dead: it signs again");
    const { payload, committeeOnly } = transaction;
    return this.#send(this.#savedOrSigned(payload, { committeeOnly }));
  }

  /** A pre-confirmation is one file. But members may be silent, or may have pruned the batch. */
  async #bestProof(inclusion) {
    try {
      const found = await this.#client.lookup(inclusion.position);
      return found?.id === inclusion.id ? found : inclusion;
    } catch (error) {
      if (error instanceof Refusal) return inclusion;
      throw error;
    }
  }

  async #force(transaction) {
    try {
      return this.#finish(transaction, await this.#ledger.force(transaction));
    } catch (error) {
      if (error.code !== "expired") throw error;
      const { status, inclusion } = await this.#ledger.waitFate(transaction);
      if (status === "settled") return this.#finish(transaction, inclusion);
      this.#forget(transaction);
      throw new NotPaid(error);
    }
  }

  /** The ledger's proofs name only an id, so a till needs the transaction beside them. */
  #finish(transaction, proof) {
    // Named by its bytes, and never truncated: an earlier proof may be the only evidence of a fork.
    const mark = createHash("sha256").update(proof.bytes).digest("hex").slice(0, 16);
    const options = { flag: fs.constants.O_WRONLY | fs.constants.O_CREAT, flush: true };
    fs.writeFileSync(join(this.#dir, `${transaction.id}.${mark}.proof`), proof.bytes, options);
    return { ...proof, transaction };
  }

  /** Synced, or a power cut could bring back a payment that has failed, or was closed. */
  #forget(transaction) {
    fs.rmSync(this.#pathOf(transaction), { force: true });
    syncDirectory(this.#dir);
  }

  #pathOf({ id }) {
    return join(this.#dir, `${id}.lktx`);
  }
}

function syncDirectory(path) {
  const directory = fs.openSync(path);
  try {
    fs.fsyncSync(directory);
  } finally {
    fs.closeSync(directory);
  }
}

function isWritable(path) {
  try {
    fs.accessSync(path, fs.constants.W_OK);
    return true;
  } catch {
    return false;
  }
}

function keyOf(payload) {
  return Buffer.from(payload).toString("hex");
}

/** The payment was refused, and the ledger has proved it dead. The customer may pay in another way. */
export class NotPaid extends Error {
  constructor(refusal) {
    super(refusal.message, { cause: refusal });
    this.code = refusal.code;
  }
}
