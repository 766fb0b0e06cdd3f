#!/usr/bin/env bash
# replace-ledger-key.sh DIR LEDGER_PID [TIMES]: for the SDKs' tests. Gives the ledger of the `larkspur dev` network in DIR a new
# ML-DSA key, TIMES times, by the commands of docs/operate/keys.md.
# It writes DIR/newest.json, prints a line, and runs the ledger until its input ends.
set -euo pipefail
cd "$1"
export LARKSPUR_COMMITTEE=committee.json
binary=${LARKSPUR_BIN:-larkspur}
trap 'jobs -p | xargs -r kill -KILL 2>/dev/null || true; wait 2>/dev/null' EXIT

field() { python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
url=$(python3 -c 'import json; print(json.load(open("committee.json"))["ledger"]["url"])')
servers=$(grep -o 'http://[^"]*' committee.json)
# How a closing proof begins, in base64.
LKCP=TEtDU
answers() { curl --silent --fail --noproxy '*' "$url/v1/status" >/dev/null; }

old=ledger/ledger.key ledger=$2
for number in $(seq "${3:-1}"); do
  new=ledger-$number.key
  key=$("$binary" ledger new-key --json --key "$old" --out "$new" --scheme ml-dsa-65 | field key)
  kill -KILL "$ledger"
  while answers; do sleep 0.1; done
  "$binary" ledger --key "$new" --data ledger/data --mirror ledger/data-mirror --note-dir . \
    --listen "${url#http://}" --round-seconds 0.5 2>"$new.log" &
  ledger=$!
  until answers; do
    ((SECONDS < 120))
    sleep 0.1
  done

  digest=$("$binary" epoch plan --json --overwrite --ledger-key "$key" | field digest)
  for operator in member-?; do
    "$binary" epoch sign plan.lkpl --config "$operator/member.toml" --digest "$digest"
  done >/dev/null
  "$binary" epoch submit plan.lkpl >/dev/null
  # The next plan and key need every node to know of this change.
  for server in $servers; do
    until curl --silent --noproxy '*' "$server/v1/epochs?after=$number" | grep -F "$LKCP" >/dev/null; do
      ((SECONDS < 120))
      sleep 0.1
    done
  done
  old=$new
done
"$binary" epoch fetch --committee-out newest.json >/dev/null
echo replaced
cat >/dev/null
