import { readFileSync } from "node:fs";

import { Committee } from "@larkspur/sdk";

export const vectors = JSON.parse(
  readFileSync(new URL("../../../docs/spec/vectors.json", import.meta.url), "utf8"),
);

// Clients ask their ledger unprompted, and the vectors' address for it is not ours.
for (const { ledger } of Object.values(vectors.committees)) ledger.url = "nowhere";

export const committees = Object.fromEntries(
  Object.entries(vectors.committees).map(([name, file]) => [
    name,
    Committee.parse(JSON.stringify(file)),
  ]),
);

export const fromHex = (hex) => Buffer.from(hex, "hex");
export const toHex = (bytes) => Buffer.from(bytes).toString("hex");

/** The bytes of the vector with this name. */
export const vector = (section, name) =>
  fromHex(vectors[section].find((item) => item.name === name).hex);
