#!/usr/bin/env bash
# write.sh LARKSPUR ARCHIVE: has a released binary write a small network's directories, and packs them.
#
# Four members with mirrors, the ledger and a follower run until some transactions have settled. The
# ledger is killed, 300 more batches are confirmed, and the rest are killed. `confirmed` lists every
# transaction's id and position. `member-0/data-early` is a copy from before the ledger was killed.
set -euo pipefail
larkspur=$(realpath "$1") archive=$(realpath -m "$2") port=${PORT:-21000} pids=()
dir=$(mktemp -d)
trap 'kill -9 "${pids[@]}" 2> /dev/null || true; rm -rf "$dir"' EXIT
cd "$dir"
"$larkspur" init --dir net --base-port "$port" --set warm_memory_mib=0 --set mirror=mirror > /dev/null
cd net
export LARKSPUR_COMMITTEE=committee.json

start() { "$larkspur" "$@" 2>> ../log & pids+=($!); }
wait_for() { until grep -q "$3" < <(curl -sf "127.0.0.1:$1$2"); do sleep 0.1; done; }
confirm() { "$larkspur" --json "$@" --out ../proof --overwrite | jq -r '"\(.id) \(.position)"' >> confirmed; }

start ledger --key ledger/ledger.key --data ledger/data --mirror ledger/data-mirror \
  --listen "127.0.0.1:$port" --admin-listen "127.0.0.1:$((port + 1))" --round-seconds 1
for member in 0 1 2 3; do start member --config "member-$member/member.toml"; done
start follower --data follower --listen "127.0.0.1:$((port + 50))" --admin-listen "127.0.0.1:$((port + 51))"
for member in 0 1 2 3; do wait_for $((port + 300 + member)) /readyz .; done

confirm force "forced"
for number in {1..5}; do confirm submit "settled $number"; done
wait_for "$port" "/v1/transactions/$(tail -1 confirmed | cut -d' ' -f1)" '"settled"'
sleep 2
kill -STOP "${pids[1]}"
cp -a member-0/data member-0/data-early
kill -CONT "${pids[1]}"
kill -9 "${pids[0]}"
for number in {1..300}; do confirm submit "not posted $number"; done
# Long enough for the mirrors to copy the last batch.
sleep 3
kill -9 "${pids[@]:1}"
wait 2> /dev/null

# It names this machine's paths.
rm -f ledger/ledger.key.last-start
find . -name '*.log' -exec fallocate --dig-holes {} \;
tar --create --sparse --sort=name --owner=0 --group=0 --numeric-owner . | xz -9 > "$archive"
