// How a wallet knows its own transactions in the log (rule 8 of docs/spec/wallet.md).

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { sha256 } from "#primitives";

import type { Hex } from "./proof/codec.js";
import type { Transaction } from "./proof/transaction.js";

/** These are zero in every key's digest, so a search keeps only one in 4,096 of others' transactions. */
const CHECK_BITS = 0xfffn;

/** A salt is its key's digest under a mask, which only the wallet can compute. */
export class Salts {
  constructor(readonly walletId: string) {}

  digest(key: string): bigint {
    return hashOf(this.walletId + key) & ~CHECK_BITS;
  }

  salt(key: string, sender: Hex, expiryMs: bigint): bigint {
    return this.digest(key) ^ this.#mask(sender, expiryMs);
  }

  /** Its key's digest, if it is this wallet's. */
  digestIn({ salt, sender, expiryMs }: Transaction): bigint {
    return salt ^ this.#mask(sender, expiryMs);
  }

  mayHaveMade(transaction: Transaction): boolean {
    return (this.digestIn(transaction) & CHECK_BITS) === 0n;
  }

  /** It depends on the sender, so that a stranger who copies a salt names no key. */
  #mask(sender: Hex, expiryMs: bigint): bigint {
    return hashOf(`${sender} ${expiryMs} ${this.walletId}`);
  }
}

function hashOf(text: string): bigint {
  const { buffer, byteOffset } = sha256(utf8ToBytes(text));
  return new DataView(buffer, byteOffset).getBigUint64(0);
}
