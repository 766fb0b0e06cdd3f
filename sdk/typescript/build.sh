#!/bin/sh
# Installs what the TypeScript SDK, the checkout example and the explorer need, builds them, and checks
# their formatting and types.
set -eu
root=$(cd "$(dirname "$0")/../.." && pwd)

# Debian's browser, unless CHROMIUM_BIN names another.
if ! command -v "${CHROMIUM_BIN:-chromium}" >/dev/null; then
    as_root=$([ "$(id -u)" = 0 ] || echo sudo)
    $as_root apt-get update -qq
    $as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends chromium
fi

for package in sdk/typescript examples/checkout explorer; do
    (cd "$root/$package" && npm ci --ignore-scripts --no-audit --no-fund && npm run pretest --if-present)
done
"$root/sdk/typescript/test/install.sh"
