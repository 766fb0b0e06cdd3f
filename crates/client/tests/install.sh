#!/bin/sh
# Compiles the guide's application in a new crate, so without our lock file, on the pinned toolchain,
# which is the oldest that we promise. Any crate's new release can break it, so ./test.sh leaves it out.
set -eu
cd "$(dirname "$0")/../../.."
project=$(mktemp -d)
trap 'rm -rf "$project"' EXIT

cargo init --quiet --vcs none --name counter "$project"
manifest=--manifest-path=$project/Cargo.toml
cargo add --quiet "$manifest" larkspur-application --path crates/application
cargo add --quiet "$manifest" tokio --features full
cp crates/application/examples/counter.rs "$project/src/main.rs"
cargo check --quiet "$manifest"
echo "A fresh install works on $(rustc --version)."
