#!/usr/bin/env bash
# change-scheme.sh DIR: for the SDKs' tests. Moves the certificates of the `larkspur dev` network in DIR to ML-DSA-65,
# by the commands of docs/operate/keys.md, and writes DIR/newest.json.
set -euo pipefail
cd "$1"
export LARKSPUR_COMMITTEE=committee.json
binary=${LARKSPUR_BIN:-larkspur}
exec >/dev/null

for operator in member-?; do
  "$binary" epoch new-keys --config "$operator/member.toml" --scheme ml-dsa-65 --out "$operator/next-entry.json"
done
digest=$("$binary" epoch plan --json --scheme ml-dsa-65 --rotate member-?/next-entry.json |
  python3 -c 'import json, sys; print(json.load(sys.stdin)["digest"])')
for operator in member-?; do
  "$binary" epoch sign plan.lkpl --config "$operator/member.toml" --digest "$digest"
done
"$binary" epoch submit plan.lkpl
"$binary" epoch fetch --committee-out newest.json
