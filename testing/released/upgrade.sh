#!/usr/bin/env bash
# upgrade.sh OLD NEW: upgrades a running network from one binary to another by a change of committee,
# as docs/operate/changes.md says, and checks every promise but latency against what clients recorded.
#
# The old release lays the network out, plays the load and signs the plan. The ledger is upgraded first.
# Members are killed at each step, and one is down across the change. Every start runs the installed binary.
# RATE and PORT change the load and the first of 400 ports.
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") rate=${RATE:-5000} port=${PORT:-21000} pids=() members=()
dir=$(mktemp -d)
trap '(($? == 0)) || tail -40 "$dir/log"; kill -9 "${pids[@]}" 2> /dev/null || true; wait 2> /dev/null; rm -rf "$dir"' EXIT
cd "$dir"
installed=$dir/larkspur
cp "$old" "$installed"
"$old" init --dir net --base-port "$port" --set warm_memory_mib=0 --set "next_binary=$installed" > /dev/null
cd net
export LARKSPUR_COMMITTEE=committee.json LARKSPUR_NOTE_DIR=$dir
protocol=$("$new" epoch protocol)

start() { "$@" >> ../log 2>&1 & pids+=($!); }
start_member() { start "$installed" member --config "member-$1/member.toml" && members[$1]=$!; }
start_ledger() {
  start "$1" ledger --key ledger/ledger.key --data ledger/data --mirror ledger/data-mirror \
    --listen "127.0.0.1:$port" --admin-listen "127.0.0.1:$((port + 1))" --round-seconds 1
}
stop() { kill "$1" "$2" && { wait "$2" 2> /dev/null || true; }; }
# wait_for MEMBER PATH PATTERN: until that page of its admin port matches, for up to a minute.
wait_for() {
  for _ in {1..600}; do
    grep -qE "$3" < <(curl -sf "127.0.0.1:$((port + 300 + $1))$2") && return
    sleep 0.1
  done
  echo "member $1 never showed $3" >&2
  return 1
}
restart_member() {
  stop -KILL "${members[$1]}"
  start_member "$1"
  wait_for "$1" /readyz .
}

start_ledger "$old"
for member in 0 1 2 3; do start_member "$member"; done
for member in 0 1 2 3; do wait_for "$member" /readyz .; done
start "$old" load --rate "$rate" --seconds 30 --history ../history
load=$!
wait_for 0 /metrics '^larkspur_certified_height [0-9]{3}'

stop -TERM "${pids[0]}"
start_ledger "$new"
cp -p "$installed" "$installed.previous"
install "$new" "$installed.new" && mv "$installed.new" "$installed"
restart_member 0
digest=$("$old" --json epoch plan --protocol "$protocol" | jq -r .digest)
for member in 0 1 2 3; do
  "$old" epoch sign plan.lkpl --config "member-$member/member.toml" --digest "$digest" > /dev/null
done
stop -KILL "${members[3]}"
"$old" epoch submit plan.lkpl --quorum
start_member 3
for member in 0 1 2 3; do
  wait_for "$member" /metrics "protocol=\"$protocol\""
  wait_for "$member" /readyz .
done
restart_member 1
rm "$installed.previous"
restart_member 2
kill -0 "$load" || { echo "the load ended before the upgrade did" >&2 && exit 1; }
wait "$load"
"$new" submit "after the upgrade" --out ../last.lkpc
"$new" check ../history
