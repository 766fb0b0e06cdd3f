#!/usr/bin/env bash
# Every check of this repository. It installs what it needs. `./test.sh rust` runs one part.
set -euo pipefail
cd "$(dirname "$0")"

export LARKSPUR_BIN=$PWD/target/release/larkspur

lint() {
  cargo fmt --all --check
  cargo clippy --locked --workspace --all-targets -- -D warnings
  RUSTDOCFLAGS='-D warnings' cargo doc --locked --workspace --no-deps
}

demo() {
  cargo run --locked --release -- demo
}

rust() {
  cargo test --locked --workspace
}

simulate() {
  cargo run --locked --release --package larkspur-sim -- campaign --seeds 5000
  crates/sim/plant-bugs
}

python() {
  cargo build --locked --release --bin larkspur
  sdk/python/test.sh
}

typescript() {
  cargo build --locked --release --bin larkspur
  sdk/typescript/test.sh
}

deploy() {
  cargo build --locked --release --bin larkspur
  deploy/test.sh
}

audit() {
  cargo build --locked --release --bin larkspur
  audit/test.sh
}

parts=("$@")
[ $# -gt 0 ] || parts=(lint demo rust simulate python typescript deploy audit)
for part in "${parts[@]}"; do
  echo "=== $part"
  began=$SECONDS
  "$part"
  echo "=== $part passed in $((SECONDS - began)) s"
done
