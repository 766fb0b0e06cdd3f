#!/usr/bin/env bash
# Checks all in this directory that needs neither a container engine nor a running systemd.
# It uses the binary at LARKSPUR_BIN, or else builds one. On Debian it fetches Prometheus.
set -euo pipefail
[[ -z ${LARKSPUR_BIN:-} ]] || LARKSPUR_BIN=$(realpath "$LARKSPUR_BIN")
cd "$(dirname "$0")"

if [[ -z ${LARKSPUR_BIN:-} ]]; then
    cargo build --release --manifest-path ../Cargo.toml --bin larkspur
    LARKSPUR_BIN=$(realpath "${CARGO_TARGET_DIR:-../target}/release/larkspur")
fi
export LARKSPUR_BIN

if ! command -v promtool prometheus > /dev/null && [[ ! -d .tools/usr ]]; then
    mkdir -p .tools
    (cd .tools && ../../tools/unpack-debian prometheus)
fi
[[ -d .venv ]] || python3 -m venv .venv
export PATH=$PWD/.venv/bin:$PATH:$PWD/.tools/usr/bin
pip install --quiet --disable-pip-version-check pyyaml

promtool check config prometheus/prometheus.yml
promtool test rules prometheus/alerts.test.yml

command -v systemd-analyze > /dev/null || { echo "Install Debian's systemd package." >&2; exit 1; }
units=$(mktemp -d)
trap 'rm -rf "$units"' EXIT
for unit in systemd/*.service; do
    sed "s|/usr/local/bin/larkspur|$LARKSPUR_BIN|" "$unit" > "$units/${unit##*/}"
done
# It only warns of a misspelt key, and still succeeds.
complaints=$(systemd-analyze verify "$units"/*.service 2>&1) || { echo "$complaints"; exit 1; }
if grep larkspur- <<< "$complaints"; then exit 1; fi

python check.py
