#!/usr/bin/env bash
# replace-members.sh DIR [FLAGS OF THE PLAN]: for the SDKs' tests. Replaces all four members of the `larkspur dev` network
# in DIR, by the commands of docs/operate/changes.md. It prints a line once the old members may be switched
# off, and runs the new ones until its input ends.
set -euo pipefail
cd "$1"
export LARKSPUR_COMMITTEE=committee.json
binary=${LARKSPUR_BIN:-larkspur}
trap 'jobs -p | xargs -r kill -KILL 2>/dev/null || true; wait 2>/dev/null' EXIT

field() { python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
until_in_standby() {
  local admin
  admin=$(sed -n 's/^admin_listen = "\(.*\)"/\1/p' "$1/member.toml")
  until [[ $(curl --silent --noproxy '*' "http://$admin/readyz") == standby ]]; do
    ((SECONDS < 120))
    sleep 0.1
  done
}

# A port that is bound, and not listened on, is given to nobody who does not ask for it by name.
coproc PORTS {
  exec python3 -c '
import socket, sys
ports = [socket.socket() for _ in range(12)]
for port in ports:
    port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port.bind(("127.0.0.1", 0))
print(*("%s:%d" % port.getsockname() for port in ports), flush=True)
sys.stdin.read()'
}
read -ra at <&"${PORTS[0]}"

# `status` prints this also when it fails because members are stalled for a moment.
fingerprint=$({ "$binary" status --json || true; } | field fingerprint)
changes=("${@:2}")
for n in 0 1 2 3; do
  "$binary" setup member --dir "new-$n" --name "new-$n" --peer-address "${at[n]}" --url "http://${at[n + 4]}"
  "$binary" setup join --dir "new-$n" --committee committee.json --fingerprint "$fingerprint" --standby \
    --peer-listen "${at[n]}" --api-listen "${at[n + 4]}" --admin-listen "${at[n + 8]}"
  # As in `larkspur dev`, clients need no token.
  sed -i '/^anonymous_kib_per_second/d' "new-$n/member.toml"
  "$binary" member --config "new-$n/member.toml" 2>"new-$n/log" &
  echo $! >"new-$n/pid"
  changes+=(--replace "member-$n=new-$n/entry.json")
done >/dev/null
for joiner in new-?; do until_in_standby "$joiner"; done

digest=$("$binary" epoch plan --json "${changes[@]}" | field digest)
for operator in member-? new-?; do
  "$binary" epoch sign plan.lkpl --config "$operator/member.toml" --digest "$digest"
done >/dev/null
"$binary" epoch submit plan.lkpl >/dev/null
for leaver in member-?; do until_in_standby "$leaver"; done
echo replaced
cat >/dev/null
