// Where a wallet keeps its files, and how that can fail.

/** This file, whatever it holds, tells a wallet from an empty mount point or a cleared database. */
export const MARK = "larkspur-wallet";

/** Where a wallet keeps its files. In Node, a directory's path stands for one. */
export interface WalletStore {
  read(name: string): Promise<Uint8Array | undefined>;
  /**
   * Stores `bytes` unless the name is taken, in one atomic step. Returns what the name then holds,
   * once that would survive a power cut.
   */
  create(name: string, bytes: Uint8Array): Promise<Uint8Array>;
  names(): Promise<string[]>;
}

export class WalletError extends Error {
  override readonly name = "WalletError";

  constructor(
    readonly code: "key_reused" | "damaged" | "missing" | "exists",
    message: string,
  ) {
    super(message);
  }
}

export function noWallet(place: string): WalletError {
  return new WalletError(
    "missing",
    `${place} holds no wallet. If it has never held one, create the file \`${MARK}\` in it. ` +
      "Otherwise find that wallet, as a new one would pay its keys again",
  );
}
