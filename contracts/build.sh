#!/usr/bin/env bash
# Installs the tools, checks the contract's format and lints, and compiles it with its tests.
set -euo pipefail
cd "$(dirname "$0")"

./install.sh
export PATH=$PWD/node_modules/.bin:$PATH
forge fmt --check
# Without a cache of its own, it makes `forge test` take the tests for compiled, and find none.
FOUNDRY_CACHE_PATH=../target/contracts/lint-cache FOUNDRY_OUT=../target/contracts/lint \
  forge lint --deny warnings src
forge build
