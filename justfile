# Everyday tasks. `just` lists them. The checks that ./test.sh runs are in checks.toml.

set shell := ["bash", "-euo", "pipefail", "-c"]

export PATH := justfile_directory() / "target/tools/bin:" + env("PATH")
export LARKSPUR_BIN := justfile_directory() / "target/release/larkspur"

[private]
list:
    @just --list --unsorted

# Build the release binaries
build:
    cargo build --locked --release

# Format the Rust code
format:
    cargo fmt --all
    cargo fmt --manifest-path testing/audit/Cargo.toml

# Run the Rust tests whose names match, as in `just test wiped`
test *arguments:
    @tools/install cargo-nextest 0.9.143
    cargo nextest run --locked --workspace {{ arguments }}

# Measure a committee on this machine, as in `just bench --members 4 --rate 1000`
bench *arguments: build
    "$LARKSPUR_BIN" bench {{ arguments }}

# Fuzz targets for some seconds each, as in `just fuzz 60 history`
fuzz seconds +targets:
    testing/fuzz/run {{ seconds }} {{ targets }}

# Compile the Rust SDK in a new crate, with the newest dependencies that it allows
fresh-install:
    crates/client/tests/install.sh
