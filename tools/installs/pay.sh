#!/usr/bin/env bash
# Starts a network with the binary that install.sh installed, and pays with it and with each SDK.
set -euo pipefail
cd "$(dirname "$0")/../.."
home=$(readlink "${CARGO_TARGET_DIR:-target}/installs")
cd "$home/project"
export PATH=$home/bin:$PATH

coproc dev { exec larkspur dev --base-port 0 --json; }
network=$!
trap 'kill "$network"; wait "$network" || true; rm -rf "$home"' EXIT
# It prints a line once the members are up.
read -r -u "${dev[0]}"

larkspur submit 'pay 5 to Bo' --out payment.lkpc
larkspur verify payment.lkpc

pay_with() {
  rm -f order-17.lkor
  echo "$*:"
  timeout 120 "$@" | tee output
  grep -q 'settled at' output
}
pay_with pay
pay_with node pay.mjs
pay_with venv/bin/python pay.py
