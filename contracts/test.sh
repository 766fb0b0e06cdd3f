#!/usr/bin/env bash
# Builds the contract and runs its tests. With --built as its first argument, it builds nothing.
# Other arguments go to `forge test`. SEED chooses other random cases and fuzz inputs.
set -euo pipefail
cd "$(dirname "$0")"

if [[ ${1:-} == --built ]]; then
  shift
else
  ./build.sh
  # With --workspace it shares the dependencies that the Rust tests have built.
  cargo build --locked --workspace --example contract-cases
fi
"${CARGO_TARGET_DIR:-../target}/debug/examples/contract-cases" ../target/contracts/cases "${SEED:-0}"
# The package's wrapper exits with 0 whatever forge does (see install.sh), and this check could then never fail.
if node_modules/.bin/forge test --no-such-option 2>/dev/null; then
  echo "forge reported success for a run that must fail." >&2
  exit 1
fi
node_modules/.bin/forge test --fuzz-seed "${SEED:-0}" "$@"
