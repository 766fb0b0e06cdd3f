import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Committee } from "@larkspur/sdk";

import { SECTIONS } from "./sections.js";
import { fromHex } from "./vectors.js";

const { committee: file, ...sections } = JSON.parse(
  readFileSync(new URL("../../../docs/spec/ethereum-vectors.json", import.meta.url), "utf8"),
);
const committee = Committee.parse(JSON.stringify(file));

for (const [section, items] of Object.entries(sections)) {
  const [verify, say] = SECTIONS[section];
  for (const { name, hex, round_digest: digest, error, expect } of items) {
    test(`${section}: ${name}`, () => {
      const run = () => say(verify(committee, fromHex(hex), digest ?? undefined));
      if (error) return assert.throws(run, { name: "ProofError", code: error });
      const said = run();
      for (const [field, value] of Object.entries(expect)) assert.equal(said[field], value);
    });
  }
}
