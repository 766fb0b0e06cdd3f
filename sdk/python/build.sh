#!/usr/bin/env bash
# Builds the wheel, installs it in .venv, and checks the generated code, the lints and the types.
# After a change to the .proto files, run it with UPDATE_PROTO=1.
set -euo pipefail
cd "$(dirname "$0")"
root=$(realpath ../..)

[[ -d .venv ]] || python3 -m venv .venv
export PATH=$PWD/.venv/bin:$PATH PIP_DISABLE_PIP_VERSION_CHECK=1
pip install --quiet '.[test]'

generated=$(mktemp -d)
trap 'rm -rf "$generated"' EXIT
proto=$root/crates/api/proto
python -m grpc_tools.protoc -I "$proto" --python_out "$generated" --pyi_out "$generated" \
    "$proto"/larkspur/v1/*.proto
[[ -z ${UPDATE_PROTO:-} ]] || cp "$generated"/larkspur/v1/* src/larkspur/v1
diff -r -x __init__.py -x __pycache__ "$generated/larkspur/v1" src/larkspur/v1

rm -rf dist
python -m build --quiet
pip install --quiet --force-reinstall --no-deps dist/*.whl

example=$root/examples/market-maker
ruff format --config pyproject.toml --check src tests bench.py ../bench.py ../differential "$example"
ruff check --config pyproject.toml src tests bench.py ../bench.py ../differential "$example"
mypy src "$example"
tests/install.sh
