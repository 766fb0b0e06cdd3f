#!/bin/sh
# Installs the packed SDK as its guide says, so without the lock file, and signs and verifies with it
# on the oldest Node that package.json allows. That Node comes from npm's registry too.
set -eu
cd "$(dirname "$0")/.."
oldest=$(node -p 'require("./package.json").engines.node.replace(">=", "")').0
runtime=node-linux-$(node -p process.arch)
vectors=$PWD/../../docs/spec/vectors.json
project=$(mktemp -d)
trap 'rm -rf "$project"' EXIT

tarball=$(npm pack --ignore-scripts --silent --pack-destination "$project")
cd "$project"
echo '{}' >package.json
npm install --ignore-scripts --no-audit --no-fund --silent "./$tarball" "$runtime@$oldest"
cat >use.mjs <<'SCRIPT'
import { readFileSync } from "node:fs";
import { Committee, Sender, Verifier } from "@larkspur/sdk";

const vectors = JSON.parse(readFileSync(process.argv[2]));
const committee = Committee.parse(JSON.stringify(vectors.committees.of_4));
const verifier = new Verifier(committee);
await verifier.transaction(new Sender().sign(committee, "pay 5 to Bo").bytes);
const { hex } = vectors.preconfirmations.find(({ name }) => name === "with its transaction");
await verifier.preconfirmation(Buffer.from(hex, "hex"));
console.log(`A fresh install works on Node ${process.version}.`);
SCRIPT
"node_modules/$runtime/bin/node" use.mjs "$vectors"
