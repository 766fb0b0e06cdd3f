// Section 2: hashes and signatures.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { ml_dsa65 } from "@noble/post-quantum/ml-dsa.js";

import { ed25519Verify, fromHex, sha256, toHex } from "#primitives";

import type { Hex } from "./codec.js";

type Kind =
  | "id"
  | "tx"
  | "order"
  | "order-checksum"
  | "header"
  | "signatures"
  | "signatures/v3"
  | "bundle-signatures"
  | "forced-signature"
  | "checkpoint"
  | "early"
  | "share"
  | "timeout"
  | "member"
  | "round"
  | "receipt"
  | "absence"
  | "restart"
  | "restart-approval"
  | "committee"
  | "committee/v3"
  | "committee-details"
  | "committee-details/v2"
  | "ledger-key"
  | "ledger-statement"
  | "succession"
  | "succession-acceptance"
  | "successions";

const TAG_VERSIONS: Partial<Record<Kind, number>> = {
  committee: 2,
  header: 2,
  round: 2,
  signatures: 2,
};
const tags = new Map<Kind, Uint8Array>();

function tagOf(kind: Kind): Uint8Array {
  let tag = tags.get(kind);
  if (!tag) {
    const version = kind.includes("/") ? "" : `/v${TAG_VERSIONS[kind] ?? 1}`;
    const name = utf8ToBytes(`larkspur/${kind}${version}`);
    tags.set(kind, (tag = Uint8Array.of(name.length, ...name)));
  }
  return tag;
}

export function tagged(kind: Kind, message: Uint8Array): Uint8Array {
  return concatBytes(tagOf(kind), message);
}

export function hash(kind: Kind, message: Uint8Array): Hex {
  return toHex(sha256(tagOf(kind), message));
}

export function ed25519Holds(key: Hex, message: Uint8Array, signature: Uint8Array): boolean {
  return ed25519Verify(fromHex(key), message, signature);
}

export const [ML_DSA_KEY_BYTES, ML_DSA_SIGNATURE_BYTES] = [1_952, 3_309];

export function mlDsaHolds(key: Hex, message: Uint8Array, signature: Uint8Array): boolean {
  return (
    signature.length === ML_DSA_SIGNATURE_BYTES && ml_dsa65.verify(signature, message, fromHex(key))
  );
}

export const SIG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const POP = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
