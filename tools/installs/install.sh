#!/usr/bin/env bash
# Installs the binary and the three SDKs as a user would, from the commit HEAD, in a directory outside
# the checkout. Uncommitted changes are not tested. pay.sh uses the directory, and then removes it.
set -euo pipefail
cd "$(dirname "$0")/../.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
url=file://$PWD commit=$(git rev-parse HEAD)

[[ ! -L $target/installs ]] || rm -rf "$(readlink "$target/installs")"
home=$(mktemp -d)
ln -sfn "$home" "$target/installs"
mkdir "$home"/{source,crates,project,project/src}
git archive HEAD | tar -x -C "$home/source"

# Each guide's first program pays, and checks the payment.
program() { awk -v start="\`\`\`$2" 'on && /^```/ { exit } on; index($0, start) == 1 { on = 1 }' "$home/source/docs/integrate/$1.md"; }
program rust rust >"$home/project/src/main.rs"
program typescript js >"$home/project/pay.mjs"
program python python >"$home/project/pay.py"

# The binary shares the tests' builds of third-party crates. tools/planting.py explains the wrapper.
# Our own crates are not optimised, as that would be most of this check's time.
export CARGO_TARGET_DIR=$home/target
CARGO_BUILD_BUILD_DIR=$target RUSTC_WORKSPACE_WRAPPER=/usr/bin/env CARGO_PROFILE_DEV_OPT_LEVEL=0 \
  cargo install --quiet --locked --debug --root "$home" --path "$home/source/crates/cli"

# The Rust SDK. Building a program from the packages verifies them.
cargo package --quiet --locked --no-verify --no-metadata --manifest-path "$home/source/Cargo.toml" \
  --package=larkspur-{proof,api,client}
rm -r "$home/source"
for name in proof api client; do
  mkdir "$home/crates/$name"
  tar -xf "$home/target/package/larkspur-$name"-*.crate -C "$home/crates/$name" --strip-components 1
done
cat >"$home/project/Cargo.toml" <<'TOML'
[package]
name = "pay"
edition = "2024"

[dependencies]
larkspur-client = "*"
tokio = { version = "1", features = ["full"] }

[patch.crates-io]
larkspur-api.path = "../crates/api"
larkspur-client.path = "../crates/client"
larkspur-proof.path = "../crates/proof"
TOML
# With our versions of the dependencies, so that no release of theirs fails code that has not changed.
cp Cargo.lock "$home/project"
cargo build --quiet --manifest-path "$home/project/Cargo.toml"
mv "$home/target/debug/pay" "$home/bin"
rm -r "$home/target"

cd "$home/project"
echo '{}' >package.json
npm install --no-audit --no-fund --loglevel error "git+$url#$commit"

python3 -m venv venv
venv/bin/pip install --quiet --disable-pip-version-check "git+$url@$commit#subdirectory=sdk/python"
