#!/usr/bin/env bash
# Installs forge, anvil and solc into node_modules/.bin here: their makers' packages, at the versions
# and hashes in package-lock.json.
set -euo pipefail
cd "$(dirname "$0")"

if ! command -v npm >/dev/null; then
  echo "npm is missing. It comes with Node.js, version 20 or later, and installs forge, anvil and solc." >&2
  exit 1
fi
npm ci --ignore-scripts --no-audit --no-fund --loglevel error
# The package's wrapper exits with 0 whatever forge does, which would hide every failed test and lint.
# npm has installed one binary, for this platform.
ln -sf "$PWD"/node_modules/@foundry-rs/forge-*/bin/forge node_modules/.bin/forge
node_modules/.bin/forge --version >/dev/null
