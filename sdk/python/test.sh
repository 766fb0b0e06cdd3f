#!/usr/bin/env bash
# Runs build.sh, and then every test against the wheel that it installed.
# Live tests use the binary at LARKSPUR_BIN, or else build one. Arguments go to pytest.
# After a change to the .proto files, run it with UPDATE_PROTO=1.
set -euo pipefail
[[ -z ${LARKSPUR_BIN:-} ]] || LARKSPUR_BIN=$(realpath "$LARKSPUR_BIN")
cd "$(dirname "$0")"
root=$(realpath ../..)

if [[ -z ${LARKSPUR_BIN:-} ]]; then
    cargo build --release --manifest-path "$root/Cargo.toml" --bin larkspur
    LARKSPUR_BIN=${CARGO_TARGET_DIR:-$root/target}/release/larkspur
fi
export LARKSPUR_BIN

./build.sh
PATH=$PWD/.venv/bin:$PATH pytest "$@"
