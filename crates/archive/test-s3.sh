#!/usr/bin/env bash
# Runs the archive's tests against a real S3 server: SeaweedFS, on loopback, with static keys.
# With arguments it runs that command instead, which finds an empty bucket at s3://archive.
# With --install it only installs the server.
set -euo pipefail
cd "$(dirname "$0")/../.."

version=4.18
tools=$PWD/target/tools/seaweedfs-$version
if [[ ! -x $tools/bin/weed ]]; then
  if ! command -v micromamba >/dev/null; then
    echo "SeaweedFS $version is missing, and so is micromamba, which installs it from conda-forge." >&2
    echo "Install micromamba, or put SeaweedFS's binary at $tools/bin/weed." >&2
    exit 1
  fi
  micromamba create --quiet --yes --prefix "$tools" --override-channels --channel conda-forge \
    "seaweedfs=$version"
fi

[[ ${1:-} != --install ]] || exit 0

# Eight free ports, as the server cannot be asked to choose its own. They stay bound until this script
# ends, so the system gives them to nobody else. SO_REUSEADDR lets the server listen there all the same.
coproc reserved { exec python3 -c '
import socket, sys
sockets = [socket.socket() for _ in range(8)]
for it in sockets:
    it.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    it.bind(("127.0.0.1", 0))
print(*(it.getsockname()[1] for it in sockets), flush=True)
sys.stdin.read()'; }
read -r -a ports <&"${reserved[0]}"
export AWS_ENDPOINT_URL=http://127.0.0.1:${ports[0]}
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=not-a-secret
unset AWS_ENDPOINT_URL_S3 AWS_SESSION_TOKEN AWS_SKIP_SIGNATURE

dir=$(mktemp -d)
cat >"$dir/s3.json" <<JSON
{"identities": [{"name": "test", "actions": ["Admin", "Read", "List", "Write"],
  "credentials": [{"accessKey": "$AWS_ACCESS_KEY_ID", "secretKey": "$AWS_SECRET_ACCESS_KEY"}]}]}
JSON
env --chdir="$dir" "$tools/bin/weed" -logtostderr server -dir="$dir" -master.telemetry=false \
  -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.peers=none \
  -s3 -s3.config="$dir/s3.json" -s3.iam=false -s3.port.iceberg=0 \
  -s3.port="${ports[0]}" -s3.port.grpc="${ports[1]}" -s3.localSocket="$dir/s3.sock" \
  -master.port="${ports[2]}" -master.port.grpc="${ports[3]}" -master.volumeSizeLimitMB=1024 \
  -volume.port="${ports[4]}" -volume.port.grpc="${ports[5]}" -volume.max=100 \
  -filer.port="${ports[6]}" -filer.port.grpc="${ports[7]}" -filer.localSocket="$dir/filer.sock" \
  >"$dir/log" 2>&1 &
server=$!
trap 'kill -KILL $server; wait $server 2>/dev/null || true; rm -rf "$dir"' EXIT

if ! curl --silent --fail --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors --request PUT \
  --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
  "$AWS_ENDPOINT_URL/archive"; then
  tail -n 30 "$dir/log" >&2
  echo "SeaweedFS did not start, or did not make the bucket." >&2
  exit 1
fi

if (($# == 0)); then
  set -- cargo nextest run --locked --workspace --test archive --run-ignored only s3_outlasts
fi
"$@"
