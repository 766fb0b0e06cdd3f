#!/usr/bin/env bash
# write-closed.sh LARKSPUR PROTOCOL ARCHIVE: has a released binary run a small network up to its upgrade
# to PROTOCOL, and packs the directories.
#
# Ten transactions settle. The ledger is killed, and 20 more are confirmed. The members then close their
# epoch, and exit where they would become the next release. `confirmed` lists every id and position.
# The closing proof fixes the next epoch's addresses, so they are on a loopback address of their own.
set -euo pipefail
larkspur=$(realpath "$1") protocol=$2 archive=$(realpath -m "$3") host=127.111.0.11 port=20000 pids=()
dir=$(mktemp -d)
trap 'kill -9 "${pids[@]}" 2> /dev/null || true; rm -rf "$dir"' EXIT
cd "$dir"
"$larkspur" init --dir net --base-port "$port" \
  --set warm_memory_mib=0 --set mirror=mirror --set next_binary=../next > /dev/null
cd net
sed -i "s/127\.0\.0\.1/$host/g" committee.json ./*/committee.json ./*/member.toml
printf '#!/bin/sh\necho %s\n' "$protocol" > next && chmod +x next
export LARKSPUR_COMMITTEE=committee.json LARKSPUR_NOTE_DIR=$dir

start() { "$larkspur" "$@" 2>> ../log & pids+=($!); }
wait_for() { until grep -q "$3" < <(curl -sf "$host:$1$2"); do sleep 0.1; done; }
run() { "$larkspur" --json "$@" 2>> ../log; }
confirm() { run submit "$1" --out ../proof --overwrite | jq -r '"\(.id) \(.position)"' >> confirmed; }

start ledger --key ledger/ledger.key --data ledger/data --mirror ledger/data-mirror \
  --listen "$host:$port" --admin-listen "$host:$((port + 1))" --round-seconds 1
for member in 0 1 2 3; do start member --config "member-$member/member.toml"; done
for member in 0 1 2 3; do wait_for $((port + 300 + member)) /readyz .; done
for number in {1..10}; do confirm "settled $number"; done
wait_for "$port" "/v1/transactions/$(tail -1 confirmed | cut -d' ' -f1)" '"settled"'
digest=$(run epoch plan --protocol "$protocol" | jq -r .digest)
for member in 0 1 2 3; do run epoch sign plan.lkpl --config "member-$member/member.toml" --digest "$digest"; done

kill -9 "${pids[0]}"
for number in {1..20}; do confirm "not posted $number"; done
# Nobody may be left to say that the epoch has closed.
run epoch submit plan.lkpl --timeout 5 || (($? == 5))
wait "${pids[@]:1}"

# The first is not the next release, and the second names this machine's paths.
rm -f next ledger/ledger.key.last-start
find . -name '*.log' -exec fallocate --dig-holes {} \;
tar --create --sparse --sort=name --owner=0 --group=0 --numeric-owner . | xz -9 > "$archive"
