#!/usr/bin/env bash
# Installs the tools, checks the contract's format and lints, and runs its tests. Arguments go to
# `forge test`. SEED chooses other random cases and fuzz inputs.
set -euo pipefail
cd "$(dirname "$0")"

./install.sh
export PATH=$PWD/node_modules/.bin:$PATH
forge fmt --check
# Without a cache of its own, it makes `forge test` take the tests for compiled, and find none.
FOUNDRY_CACHE_PATH=../target/contracts/lint-cache FOUNDRY_OUT=../target/contracts/lint \
  forge lint --deny warnings src
# With --workspace it shares the dependencies that the Rust tests have built.
cargo build --locked --workspace --example contract-cases
"${CARGO_TARGET_DIR:-../target}/debug/examples/contract-cases" ../target/contracts/cases "${SEED:-0}"
forge test --fuzz-seed "${SEED:-0}" "$@"
