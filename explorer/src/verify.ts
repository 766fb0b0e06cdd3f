import { type Client, ProofError } from "@larkspur/sdk";

import { byId, onFile, reason } from "./page.js";
import { ofFile, type Result, showResult } from "./result.js";
import { catchingUp } from "./status.js";

/** No proof is longer. */
const MAX_FILE_BYTES = 1 << 20;

/** The box that verifies a file. */
export class Verify {
  #client: Client | undefined;
  #bytes: Uint8Array | undefined;

  constructor() {
    const box = byId("drop");
    onFile("proof-file", (file) => this.#read(file));
    // Anywhere on the page, or a near miss would make the browser open the file instead.
    document.ondragover = (event) => {
      event.preventDefault();
      box.classList.add("over");
    };
    document.ondragleave = () => box.classList.remove("over");
    document.ondrop = (event) => {
      event.preventDefault();
      box.classList.remove("over");
      const file = event.dataTransfer?.files[0];
      if (file) void this.#read(file);
    };
  }

  /** A verdict holds for one committee only, so the last file is judged again. */
  use(client: Client): void {
    this.#client = client;
    void this.#judge();
  }

  async #read(file: File): Promise<void> {
    // What cannot be read, such as a folder, is judged as empty: an old verdict must not stay up.
    const content = file.slice(0, MAX_FILE_BYTES).arrayBuffer();
    this.#bytes = new Uint8Array(await content.catch(() => new ArrayBuffer(0)));
    await this.#judge();
  }

  async #judge(): Promise<void> {
    const [client, bytes] = [this.#client, this.#bytes];
    if (!client || !bytes) return;
    // The last verdict must not stay up while closing proofs are fetched.
    showResult("verified", { title: "Verifying…" });
    const result = await catchingUp(client, () => ofFile(client.committees, bytes)).catch(
      (error): Result =>
        error instanceof ProofError && error.code === "needs_chain"
          ? { title: "Not checked: this takes `larkspur verify` and an Ethereum node" }
          : { tone: "bad", title: `✕ Rejected: ${reason(error)}` },
    );
    if (client === this.#client && bytes === this.#bytes) showResult("verified", result);
  }
}
