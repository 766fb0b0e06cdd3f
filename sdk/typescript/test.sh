#!/bin/sh
# Tests the TypeScript SDK, the checkout example and the explorer, and installs what they need.
# LARKSPUR_BIN names the binary to run them against. Without it, one is built. The checkout also
# needs larkspur-payments beside it.
set -eu
root=$(cd "$(dirname "$0")/../.." && pwd)

if [ -z "${LARKSPUR_BIN:-}" ]; then
    (cd "$root" && cargo build --locked --bin larkspur --bin larkspur-payments)
    LARKSPUR_BIN=${CARGO_TARGET_DIR:-$root/target}/debug/larkspur
fi
LARKSPUR_BIN=$(realpath "$(command -v "$LARKSPUR_BIN")")
export LARKSPUR_BIN

"$root/sdk/typescript/build.sh"
for package in sdk/typescript examples/checkout explorer; do
    npm --prefix "$root/$package" test --ignore-scripts
done
