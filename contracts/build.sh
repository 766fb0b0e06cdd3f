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

# The code that `larkspur ethereum deploy` deploys. Every network's address depends on it, so it
# must not change once it is released. UPDATE_CODE=1 rewrites it.
code=$(node --print 'require("../target/contracts/out/Settlement.sol/Settlement.json").bytecode.object')
[[ -z ${UPDATE_CODE:-} ]] || echo "$code" >../crates/ethereum/Settlement.hex
if [[ $code != "$(<../crates/ethereum/Settlement.hex)" ]]; then
  echo "crates/ethereum/Settlement.hex is not what contracts/src compiles to." >&2
  exit 1
fi
