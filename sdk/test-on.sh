#!/usr/bin/env bash
# test-on.sh changed|ethereum: runs the clients' tests that use a network on one of that kind.
set -euo pipefail
cd "$(dirname "$0")"
export LARKSPUR_TEST_NETWORK=$1

(cd python && PATH=$PWD/.venv/bin:$PATH pytest --verbose)
(cd typescript && node --test --test-reporter=spec --test-timeout=180000 --test-concurrency=2 \
  test/{failover,live,ordered,package,posts,search,senders,wallet}.test.js)
MEMBERS_PER_CORE=1 ../tools/rust-tests system wallets::
