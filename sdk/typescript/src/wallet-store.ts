// Where a wallet keeps its files, and how that can fail.

import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { sha256, toHex } from "#primitives";

import type { Salts } from "./salts.js";

const CHECKSUM_BYTES = 64;
/** This file, whatever it holds, tells a wallet from an empty mount point or a cleared database. */
export const MARK = "larkspur-wallet";
/** With an origin, it names the record that this origin began with a missing tally. */
export const REMOVED = "removed.";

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

/** A store that can tell itself from a copy. Only a directory does. */
export interface Directory extends WalletStore {
  readIdentity(): Promise<Identity | undefined>;
  /**
   * Only `create` gives no `network`. Any other directory may be a backup from before its first use,
   * and gets the identity that this machine has given in that place on that network.
   */
  giveIdentity(network: string | undefined): Promise<Identity>;
}

export interface Identity {
  readonly madeMs: number;
  readonly salts: Salts;
  /** The name of this copy's `copy` file, unless the directory lacks no payment. */
  gapName(): Promise<string | undefined>;
  /** Counts a sending, so that every earlier state of the directory is behind this machine's note. */
  count(): Promise<void>;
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

export function withChecksum(lines: Uint8Array): Uint8Array {
  return concatBytes(lines, utf8ToBytes(toHex(sha256(lines))));
}

export function hasChecksum(saved: Uint8Array): boolean {
  return equalBytes(saved, withChecksum(saved.subarray(0, -CHECKSUM_BYTES)));
}

export function damaged(name: string, how = "damaged"): WalletError {
  return new WalletError("damaged", `the wallet's file ${name} is ${how}`);
}

export function noWallet(place: string): WalletError {
  return new WalletError(
    "missing",
    `${place} holds no wallet. If it has never held one, create the file \`${MARK}\` in it. ` +
      "Otherwise find that wallet, as a new one would pay its keys again",
  );
}
