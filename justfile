# The repository's tasks. `just` lists them, and ./test.sh runs all those in the group `checks`.

set shell := ["bash", "-euo", "pipefail", "-c"]

export PATH := justfile_directory() / "target/tools/bin:" + env("PATH")
export LARKSPUR_BIN := justfile_directory() / "target/release/larkspur"

# Tests that only compute, and take every core that they can get.
computing := "package(/^larkspur-(proof|chain|safety|protocol|sim|model|fuzz)$/)"
# Tests that run many committees of real processes at once. Each of the two limits how many.
system := "binary_id(larkspur::system)"
byzantine := "package(larkspur-byzantine)"
nextest := "cargo nextest run --locked --workspace"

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
test *arguments: (install "cargo-nextest" "0.9.143")
    {{ nextest }} {{ arguments }}

# Run every Rust test
rust: logic servers

# Measure a committee on this machine, as in `just bench --members 4 --rate 1000`
bench *arguments: build
    "$LARKSPUR_BIN" bench {{ arguments }}

# Fuzz targets for some seconds each, as in `just fuzz 60 history`
fuzz seconds +targets:
    testing/fuzz/run {{ seconds }} {{ targets }}

# Look for known vulnerabilities in dependencies. It downloads the RustSec database
advisories: (deny "advisories")

# Compile the Rust SDK in a new crate, with the newest dependencies that it allows
fresh-install:
    crates/client/tests/install.sh

# Formatting, clippy, rustdoc, the order of imports, links in documents, and the list of known issues
[group("checks")]
lint:
    cargo fmt --all --check
    cargo clippy --locked --workspace --all-targets -- -D warnings
    RUSTDOCFLAGS='-D warnings' cargo doc --locked --workspace --no-deps
    tools/check-dependencies
    tools/check-links
    tools/check-known-issues

# The licences and sources of dependencies
[group("checks")]
dependencies: (deny "licenses bans sources")

# The Rust tests that only compute, and those in documentation
[group("checks")]
logic: (install "cargo-nextest" "0.9.143")
    {{ nextest }} -E '{{ computing }}'
    cargo test --locked --workspace --doc --quiet

# The other Rust tests, in three turns. They use real sockets, disks and time
[group("checks")]
servers: (install "cargo-nextest" "0.9.143")
    {{ nextest }} -E 'not ({{ computing }} or {{ system }} or {{ byzantine }})'
    {{ nextest }} -E '{{ system }}'
    {{ nextest }} -E '{{ byzantine }}'

# Campaigns of the simulator
[group("checks")]
simulate:
    cargo build --locked --release --package larkspur-sim
    nice target/release/larkspur-sim campaign --seeds 5500
    nice target/release/larkspur-sim campaign --from 2000000000 --seeds 1000
    nice target/release/larkspur-sim campaign --from 3000000000 --seeds 1000
    nice target/release/larkspur-sim campaign --from 2500000000 --seeds 1000 --any-paths
    nice target/release/larkspur-sim campaign --from 4000000000 --seeds 1500 --any-paths
    nice target/release/larkspur-sim campaign --from 5000000000 --seeds 300 --any-paths
    nice target/release/larkspur-sim campaign --from 5500000000 --seeds 300 --any-paths
    nice target/release/larkspur-sim campaign --from 6000000000 --seeds 1000 --any-paths
    nice target/release/larkspur-sim campaign --from 36000000000 --seeds 500 --any-paths
    nice target/release/larkspur-sim search --runs 1000

# Bugs that are planted to test the simulator
[group("checks")]
plant_in_simulator:
    nice testing/sim/plant-bugs

# Bugs that are planted to test the fuzzer
[group("checks")]
plant_in_fuzzer:
    nice testing/fuzz/plant-bugs

# The README's demo
[group("checks")]
demo:
    cargo run --locked --release -- demo

# The Python SDK and its example
[group("checks")]
python: binary
    sdk/python/test.sh

# The TypeScript SDK, its example and the explorer
[group("checks")]
typescript: binary
    sdk/typescript/test.sh

# The Rust, TypeScript and Python verifiers must agree on mutated inputs
[group("checks")]
differential:
    sdk/differential/test.sh

# A follower and two copies of the payments application, one of which is killed, under light load
[group("checks")]
applications: binary
    target/release/larkspur-appbench follower --rate 1000 --seconds 4 --header-feeds 50 --full-feeds 2 --slow-feeds 2
    target/release/larkspur-appbench payments --rate 1000 --seconds 6 --accounts 2000

# The deployment files, dashboards and alerts
[group("checks")]
deploy: binary
    deploy/test.sh

# The HTTP APIs of a member and the ledger against their OpenAPI documents, with Schemathesis
[group("checks")]
openapi: binary
    tools/openapi/test.sh

# The independent checker, on four members under faults
[group("checks")]
audit: binary
    testing/audit/test.sh

[private]
binary:
    cargo build --locked --release --bin larkspur --bin larkspur-payments --bin larkspur-appbench

[private]
deny checks: (install "cargo-deny" "0.22.3")
    cargo deny --locked check {{ checks }}
    cargo deny --locked --manifest-path testing/audit/Cargo.toml check {{ checks }}

[private]
install crate version:
    @tools/install {{ crate }} {{ version }}
