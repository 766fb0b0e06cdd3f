#!/usr/bin/env bash
# Checks the HTTP APIs of a member and of the ledger against their OpenAPI documents, with
# Schemathesis. It uses the binary at LARKSPUR_BIN, or else builds one.
set -euo pipefail
[[ -z ${LARKSPUR_BIN:-} ]] || LARKSPUR_BIN=$(realpath "$LARKSPUR_BIN")
cd "$(dirname "$0")"

if [[ -z ${LARKSPUR_BIN:-} ]]; then
    cargo build --release --manifest-path ../../Cargo.toml --bin larkspur
    LARKSPUR_BIN=$(realpath "${CARGO_TARGET_DIR:-../../target}/release/larkspur")
fi
export LARKSPUR_BIN

[[ -d .venv ]] || python3 -m venv .venv
export PATH=$PWD/.venv/bin:$PATH no_proxy=127.0.0.1
# A newer Hypothesis would draw other requests from the same seed.
pip install --quiet --disable-pip-version-check 'schemathesis==4.32.5' 'hypothesis<6.180' 'jsonschema>=4,<5'
python check.py
