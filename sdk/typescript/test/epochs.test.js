// Offline verification across epochs.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import * as sdk from "@larkspur/sdk";

import { EPOCH_SECTIONS, epochVector, epochVectors, keyVectors, trusted } from "./epoch-vectors.js";
import { ASYNC_METHODS, describeCommittee, SECTIONS } from "./sections.js";
import { fromHex } from "./vectors.js";

async function expectOf({ error, expect }, run) {
  if (error) await assert.rejects(async () => run(), { name: "ProofError", code: error });
  else assert.deepEqual(await run(), expect);
}

const lists = [epochVectors, keyVectors]
  .flatMap(Object.entries)
  .filter(([, it]) => Array.isArray(it));
const committee_files = [...epochVectors.committee_files, ...keyVectors.committee_files];

describe("committee_files", () => {
  for (const item of committee_files) {
    test(item.name, () => expectOf(item, () => describeCommittee(sdk.Committee.parse(item.text))));
  }
});

for (const [section, items] of lists.filter(([section]) => section !== "committee_files")) {
  const [[verify, say], method] = [
    SECTIONS[section] ?? EPOCH_SECTIONS[section],
    ASYNC_METHODS[section],
  ];
  describe(section, () => {
    for (const item of items) {
      test(item.name, async () => {
        const [committees, bytes] = [trusted(item.committee), fromHex(item.hex)];
        await expectOf(item, () => say(verify(committees, bytes)));
        if (!method) return;
        await expectOf(item, async () => say(await new sdk.Verifier(committees)[method](bytes)));
      });
    }
  });
}

test("a file for a later release names it", () => {
  const { text } = committee_files.find(({ name }) => name === "for a later release");
  assert.throws(() => sdk.Committee.parse(text), /needs Larkspur "9.1" or later/);
});

test("a remembered certificate is refused once a closing proof rules it out", async () => {
  const verifier = new sdk.Verifier(trusted("1").copy());
  const forged = epochVector("preconfirmations", "a closing header's child in its epoch");
  await verifier.preconfirmation(forged);
  verifier.committees.learn(epochVector("closing_proofs", "one"));
  await assert.rejects(verifier.preconfirmation(forged), { code: "outside_epoch" });
});

test("what was learnt is a file for an offline verifier", () => {
  assert.deepEqual(
    Buffer.from(trusted("1_to_3").closingProofs),
    epochVector("closing_proofs", "two"),
  );
});

test("rival closing proofs are evidence", () => {
  const evidence = sdk.findEvidence(...trusted("stopped").rivals);
  assert.deepEqual(sdk.verifyEvidence(trusted("stopped"), evidence).culprits, [0, 1, 2]);
});
