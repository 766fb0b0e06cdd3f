name: CI

on:
  push:
    branches: [main]
  pull_request:
  # An advisory can appear while the code stands still.
  schedule:
    - cron: "17 4 * * 1"

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-24.04
    container:
      image: rust:1.95-bookworm
      # The tests mount file systems in order to lose unsynced writes.
      options: --privileged
    # On a small machine, the timed checks run one after another.
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-node@v4
        with:
          node-version: "20"
      - run: apt-get update && apt-get install --yes python3-venv systemd iproute2
      - run: rustup component add clippy rustfmt
      - uses: Swatinem/rust-cache@v2
      # The checks ask Git for the list of files, and the checkout belongs to another user.
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: ./test.sh
      - uses: actions/upload-artifact@v4
        if: always()
        with:
          name: checks
          path: target/checks

  # Only here, because ./test.sh must pass where the RustSec database cannot be downloaded.
  advisories:
    runs-on: ubuntu-24.04
    timeout-minutes: 30
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install
      - run: ./test.sh advisories

  # Only weekly, because a release of any crate can break it, whatever a commit has changed.
  fresh-install:
    if: github.event_name == 'schedule'
    runs-on: ubuntu-24.04
    timeout-minutes: 30
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install
      - run: crates/client/tests/install.sh
