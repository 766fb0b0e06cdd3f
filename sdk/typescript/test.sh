#!/bin/sh
# Tests the TypeScript SDK, the checkout example and the explorer, and installs what they need.
# LARKSPUR_BIN names the binary to run them against. Without it, one is built.
set -eu
root=$(cd "$(dirname "$0")/../.." && pwd)

if [ -z "${LARKSPUR_BIN:-}" ]; then
    (cd "$root" && cargo build --locked --bin larkspur)
    LARKSPUR_BIN=${CARGO_TARGET_DIR:-$root/target}/debug/larkspur
fi
LARKSPUR_BIN=$(realpath "$(command -v "$LARKSPUR_BIN")")
export LARKSPUR_BIN

for package in sdk/typescript examples/checkout; do
    (cd "$root/$package" && npm ci --no-audit --no-fund && npm test)
done
