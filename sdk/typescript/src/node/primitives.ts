// The primitives of ../proof/primitives.ts, from native and WebAssembly libraries: SHA-256 from
// OpenSSL, Ed25519 from libsodium, and pairings from mcl.

import { hash } from "node:crypto";
import { createRequire } from "node:module";

import type { Ed25519Signer } from "../proof/primitives.js";
import * as portable from "../proof/primitives.js";

export type { Ed25519Signer };
export { blsHolds, type BlsKey, blsKey, blsSum } from "./bls.js";

interface Sodium {
  crypto_sign_seed_keypair(key: Uint8Array, secret: Uint8Array, seed: Uint8Array): void;
  crypto_sign_detached(signature: Uint8Array, message: Uint8Array, secret: Uint8Array): void;
  crypto_sign_verify_detached(signature: Uint8Array, message: Uint8Array, key: Uint8Array): boolean;
}

const require = createRequire(import.meta.url);
// package.json pins its version, as 5.3.0 crashes Node 20 when it is loaded.
const sodium: Sodium = require("sodium-native");

/** Short inputs are assembled here, because allocating a buffer costs more than hashing it. */
const scratch = Buffer.alloc(8192);

export function toHex(bytes: Uint8Array): string {
  if (bytes.length > scratch.length) return Buffer.from(bytes).toString("hex");
  scratch.set(bytes);
  return scratch.toString("hex", 0, bytes.length);
}

/** `hex` must be valid. */
export function fromHex(hex: string): Uint8Array {
  return Buffer.from(hex, "hex");
}

export function toBase64(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("base64");
}

/** Skips what is not base64. That is harmless, because the result is then verified. */
export function fromBase64(text: string): Uint8Array {
  return Buffer.from(text, "base64");
}

export function sha256(...parts: Uint8Array[]): Uint8Array {
  let length = 0;
  for (const part of parts) length += part.length;
  const joined = length <= scratch.length ? scratch : Buffer.allocUnsafe(length);
  let at = 0;
  for (const part of parts) {
    joined.set(part, at);
    at += part.length;
  }
  // Node returns a string in a third of the time that it takes to return a buffer.
  const text = hash("sha256", new Uint8Array(joined.buffer, joined.byteOffset, length), "binary");
  const digest = new Uint8Array(32);
  for (let index = 0; index < 32; index++) digest[index] = text.charCodeAt(index);
  return digest;
}

export function ed25519Signer(seed: Uint8Array): Ed25519Signer {
  const [publicKey, secret] = [Buffer.alloc(32), Buffer.alloc(64)];
  sodium.crypto_sign_seed_keypair(publicKey, secret, seed);
  const sign = (message: Uint8Array) => {
    const signature = Buffer.allocUnsafe(64);
    sodium.crypto_sign_detached(signature, Buffer.from(message), secret);
    return signature;
  };
  return { publicKey, sign };
}

/**
 * Follows ZIP-215. libsodium checks the cofactorless equation, which implies the cofactored one, so
 * all that it accepts is valid. It rejects some valid signatures, so its "no" is checked again.
 */
export function ed25519Verify(
  key: Uint8Array,
  message: Uint8Array,
  signature: Uint8Array,
): boolean {
  return (
    sodium.crypto_sign_verify_detached(signature, Buffer.from(message), key) ||
    portable.ed25519Verify(key, message, signature)
  );
}
