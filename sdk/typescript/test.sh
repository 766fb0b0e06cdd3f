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

# Debian's browser, unless CHROMIUM_BIN names another.
if ! command -v "${CHROMIUM_BIN:-chromium}" >/dev/null; then
    as_root=$([ "$(id -u)" = 0 ] || echo sudo)
    $as_root apt-get update -qq
    $as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends chromium
fi

for package in sdk/typescript examples/checkout explorer; do
    (cd "$root/$package" && npm ci --ignore-scripts --no-audit --no-fund && npm test)
done
"$root/sdk/typescript/test/install.sh"
