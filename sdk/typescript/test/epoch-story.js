// The vectors' log of three epochs, signed again with members' URLs that a test has chosen.

import { hash, hkdfSync } from "node:crypto";

import { Committee } from "@larkspur/sdk";
import { bls12_381 } from "@noble/curves/bls12-381.js";

import { SIG, tagged } from "../dist/proof/crypto.js";
import { epochVector, epochVectors } from "./epoch-vectors.js";

/** By epoch, the seeds of the members that certify. */
const SIGNERS = { 1: [0, 1, 2], 2: [2, 3, 4, 5, 6], 3: [9, 10, 11] };
/** Where fields begin in a header, and in a batch. */
export const AT = {
  parent: 69,
  checkpoint: 229,
  openedBy: 261,
  end: 325,
  signature: 342,
  data: 390,
};

const sha256 = (bytes) => hash("sha256", bytes, "buffer");
const u32 = (value) => Buffer.from(value.toString(16).padStart(8, "0"), "hex");

/** The IETF draft's KeyGen. */
function secret(seed) {
  const material = Buffer.concat([Buffer.alloc(32, seed), Buffer.of(0)]);
  const key = hkdfSync("sha256", material, sha256("BLS-SIG-KEYGEN-SALT-"), Buffer.of(0, 48), 48);
  return BigInt(`0x${Buffer.from(key).toString("hex")}`);
}

export function signature(epoch, digest) {
  const sum = bls12_381.fields.Fr.create(SIGNERS[epoch].reduce((sum, it) => sum + secret(it), 0n));
  return bls12_381.G1.hashToCurve(digest, { DST: SIG }).multiply(sum).toBytes();
}

/** `urlOf` gives every member's URL in an epoch. Heights 3 and 6 close the first two. */
export function story(ledgerUrl, urlOf, laterLedgerUrl = ledgerUrl) {
  const moved = (file) =>
    JSON.stringify({
      ...file,
      ledger: { ...file.ledger, url: file.epoch === 1 ? ledgerUrl : laterLedgerUrl },
      members: file.members.map((member, seat) => ({ ...member, url: urlOf(file.epoch, seat) })),
    });
  const [batches, closings] = [[], []];
  let [parent, openedBy] = [Buffer.alloc(32), Buffer.alloc(32)];
  for (let height = 1; height <= 8; height++) {
    const [old, epoch] = [epochVector("batches", `height ${height}`), Math.ceil(height / 3)];
    const [certified, length] = [old.subarray(0, AT.data), old.readUInt32BE(AT.data)];
    let checkpoint = old.subarray(AT.data + 4, AT.data + 4 + length);
    if (height % 3 === 0) {
      const text = checkpoint.subarray(-4 - checkpoint.readUInt32BE(length - 4), -4);
      const file = Buffer.from(moved(JSON.parse(text)));
      checkpoint = Buffer.concat([file, u32(file.length)]);
    }
    certified.set(parent, AT.parent);
    certified.set(openedBy, AT.openedBy);
    certified.set(sha256(tagged("checkpoint", checkpoint)), AT.checkpoint);
    parent = sha256(tagged("header", certified.subarray(0, AT.end)));
    certified.set(signature(epoch, parent), AT.signature);
    const front = Buffer.concat([certified, u32(checkpoint.length), checkpoint]);
    batches.push(Buffer.concat([front, old.subarray(AT.data + 4 + length)]));
    if (height % 3 === 0) {
      closings.push(Buffer.concat([Buffer.from("LKCP\x01"), front]));
      openedBy = parent;
    }
  }
  const preconfirmation = epochVector("preconfirmations", "of the third epoch");
  preconfirmation.set(batches[7].subarray(0, AT.data), 5);
  const pinned = Committee.parse(moved(epochVectors.verifiers[1].committee));
  return { pinned, batches, closings, preconfirmation };
}
