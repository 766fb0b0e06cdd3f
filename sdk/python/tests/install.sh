#!/usr/bin/env bash
# Installs the wheel in an empty environment, with the oldest dependencies that it allows and none of
# the test tools, and signs and verifies with it. The other tests run with the newest.
set -euo pipefail
cd "$(dirname "$0")/.."
venv=$(mktemp -d)
trap 'rm -rf "$venv"' EXIT

python3 -m venv "$venv"
sed -nE '/^dependencies/,/^]/s/^ +"([^>]+)>=([^,"]+).*/\1==\2/p' pyproject.toml >"$venv/oldest"
cut -d= -f1 "$venv/oldest" | grep -vFf - ../../tools/constraints.txt >"$venv/others"
PIP_CONSTRAINT=$venv/others "$venv/bin/pip" install --quiet --disable-pip-version-check --requirement "$venv/oldest" dist/*.whl
"$venv/bin/python" - <<'SCRIPT'
import json, platform
from larkspur import Committee, SenderKey, Transaction, Verifier

vectors = json.load(open("../../docs/spec/vectors.json"))
committee = Committee.parse(json.dumps(vectors["committees"]["of_4"]))
Transaction.decode(SenderKey.generate().sign(committee, b"pay 5 to Bo").encoded).verify(committee)
[proof] = [it for it in vectors["preconfirmations"] if it["name"] == "with its transaction"]
Verifier(committee).preconfirmation(bytes.fromhex(proof["hex"]))
print(f"A fresh install works on Python {platform.python_version()}.")
SCRIPT
