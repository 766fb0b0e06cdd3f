#!/usr/bin/env bash
# write.sh LARKSPUR ARCHIVE: has a released binary write a small network's directories, and packs them.
#
# Four members with mirrors, the ledger and a follower with an archive run through a change of
# committee, until 43 transactions have settled. The ledger is killed, 20 more are confirmed, and the
# rest are killed. `confirmed` lists every transaction's id and position. Two backups of the ledger are
# taken on the way: `ledger-early` is whole, and `ledger-restored` is torn and then restored.
set -euo pipefail
larkspur=$(realpath "$1") archive=$(realpath -m "$2") port=${PORT:-21000} pids=()
dir=$(mktemp -d)
trap 'kill -9 "${pids[@]}" 2> /dev/null || true; rm -rf "$dir"' EXIT
cd "$dir"
"$larkspur" init --dir net --base-port "$port" --set warm_memory_mib=0 --set mirror=mirror \
  --set 'archives=["../archive"]' --set retention_seconds=1 --max-lifetime-ms 20000 > /dev/null
cd net
export LARKSPUR_COMMITTEE=committee.json LARKSPUR_NOTE_DIR=$dir/net/notes

start() { "$larkspur" "$@" 2>> ../log & pids+=($!); }
wait_for() { until grep -q "$3" < <(curl -sf "127.0.0.1:$1$2"); do sleep 0.1; done; }
run() { "$larkspur" --json "$@" 2>> ../log; }
confirm() { run "${@:2}" --lifetime 15 --out "$1" --overwrite | jq -r '"\(.id) \(.position)"' >> confirmed; }
newest() { echo "/v1/transactions/$(tail -1 confirmed | cut -d' ' -f1)"; }

start ledger --key ledger/ledger.key --data ledger/data --mirror ledger/data-mirror \
  --listen "127.0.0.1:$port" --admin-listen "127.0.0.1:$((port + 1))" --round-seconds 1 --archive archive
for member in 0 1 2 3; do start member --config "member-$member/member.toml"; done
start follower --data follower --archive archive \
  --listen "127.0.0.1:$((port + 50))" --admin-listen "127.0.0.1:$((port + 51))"
for member in 0 1 2 3; do wait_for $((port + 300 + member)) /readyz .; done

confirm forced.lkfr force "forced"
wait_for $((port + 50)) "$(newest)" '"position"'
paused() { kill -STOP "${pids[0]}"; "$@"; kill -CONT "${pids[0]}"; }
paused cp -r ledger ledger-early
run sender-key ../sender.key
confirm first.lkpc submit "first" --key ../sender.key

run epoch new-keys --config member-1/member.toml --out ../entry.json
digest=$(run epoch plan --rotate ../entry.json --max-payload-bytes 70000 | jq -r .digest)
for member in 0 1 2 3; do run epoch sign plan.lkpl --config "member-$member/member.toml" --digest "$digest"; done
run epoch submit plan.lkpl
run epoch fetch --out epochs.lkcp

confirm ordered.lkpc submit "ordered" --key ../sender.key --after first.lkpc
for number in {1..40}; do confirm ../proof submit "settled $number"; done
wait_for "$port" "$(newest)" '"settled"'
run settle ordered.lkpc
run receipt ordered.lkpc --out receipt.json
until run archive verify archive | jq -e '.transactions == 43 and .settled_height == .last_height'; do sleep 1; done
until [[ $(ls member-?/data/archived-height 2> /dev/null | wc -l) == 4 ]]; do sleep 1; done

kill -9 "${pids[0]}"
for number in {1..20}; do confirm ../proof submit "not posted $number"; done
# Long enough for every node to write the last batch.
sleep 3
kill -9 "${pids[@]:1}"
wait 2> /dev/null

cp -r ledger-early ledger-restored
for copy in data data-mirror; do cp ledger/$copy/{rounds,forced} ledger-restored/$copy/; done
run ledger restore --key ledger/ledger.key --data ledger-restored/data --mirror ledger-restored/data-mirror

# It names this machine's paths.
rm -f ledger*/ledger.key.last-start
find . \( -name '*.log' -o -path './notes/*' \) -exec fallocate --dig-holes {} \;
tar --create --sparse --sort=name --owner=0 --group=0 --numeric-owner . | xz -9 > "$archive"
