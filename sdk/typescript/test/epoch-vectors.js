// docs/spec/epoch-vectors.json and key-vectors.json, and how to verify the sections that only they have.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import * as sdk from "@larkspur/sdk";

import { decode } from "../dist/proof/codec.js";
import { readHeader } from "../dist/proof/header.js";
import { fromHex } from "./vectors.js";

export const [epochVectors, keyVectors] = ["epoch", "key"].map((name) =>
  JSON.parse(
    readFileSync(new URL(`../../../docs/spec/${name}-vectors.json`, import.meta.url), "utf8"),
  ),
);

const verifiers = new Map();

/** The verifier of this name. Each is made when it is first needed, as that is slow. */
export function trusted(name) {
  if (!verifiers.has(name)) {
    const { committee, closing_proofs } =
      epochVectors.verifiers[name] ?? keyVectors.verifiers[name];
    const committees = new sdk.Committees(sdk.Committee.parse(JSON.stringify(committee)));
    const learn = () => committees.learn(fromHex(closing_proofs));
    if (name === "stopped") assert.throws(learn, { code: "rival_closing" });
    else learn();
    verifiers.set(name, committees);
  }
  return verifiers.get(name);
}

/** The bytes of the vector with this name. */
export const epochVector = (section, name) =>
  fromHex(epochVectors[section].find((item) => item.name === name).hex);

export const EPOCH_SECTIONS = {
  closing_proofs: [
    (committees, bytes) => {
      const copy = committees.copy();
      copy.learn(bytes);
      return copy.newest;
    },
    ({ epoch, fingerprint }) => ({ epoch: `${epoch}`, fingerprint }),
  ],
  header_pairs: [
    (_, bytes) => decode(bytes, (reader) => [readHeader(reader), readHeader(reader)]),
    ([a, b]) => ({ follows: sdk.follows(b, a), may_lead_to: sdk.mayLeadTo(a, b) }),
  ],
};
