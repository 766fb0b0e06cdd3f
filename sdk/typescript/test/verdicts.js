// The TypeScript side of sdk/differential: prints a verdict for each line of standard input.

import { createInterface } from "node:readline";

import { Committee, ProofError, Verifier } from "@larkspur/sdk";

import { EPOCH_SECTIONS, trusted } from "./epoch-vectors.js";
import { ASYNC_METHODS, describeCommittee, SECTIONS } from "./sections.js";
import { committees, fromHex } from "./vectors.js";

/** Uses `Verifier` where it can, because in Node that has a pairing library of its own. */
async function verify(section, committee, bytes) {
  // A string, as `readFileSync(path, "utf8")` gives it, is the most lenient way in.
  if (section === "committee_files") return describeCommittee(Committee.parse(bytes.toString()));
  const [[verifyNow, describe], method] = [
    SECTIONS[section] ?? EPOCH_SECTIONS[section],
    ASYNC_METHODS[section],
  ];
  return describe(
    method ? await new Verifier(committee)[method](bytes) : verifyNow(committee, bytes),
  );
}

for await (const line of createInterface(process.stdin)) {
  const [section, committee, hex] = line.split(" ");
  try {
    const verifier = committee === "-" ? undefined : (committees[committee] ?? trusted(committee));
    console.log(JSON.stringify({ expect: await verify(section, verifier, fromHex(hex)) }));
  } catch (error) {
    if (!(error instanceof ProofError)) throw error;
    console.log(JSON.stringify({ error: error.code }));
  }
}
