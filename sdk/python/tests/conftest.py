import json
import os
import signal
import subprocess
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, replace
from pathlib import Path

import pytest

from larkspur import Client, Committee, Options

ROOT = Path(__file__).resolve().parents[3]
# The tests that use a network also run on one that is "changed", and on "ethereum".
NETWORK = os.environ.get("LARKSPUR_TEST_NETWORK")
ON_ETHEREUM = [
    "--ledger=ethereum",
    f"--anvil={ROOT / 'contracts/node_modules/.bin/anvil'}",
    "--round-seconds=1",
]
needs_stand_in = pytest.mark.skipif(NETWORK == "ethereum", reason="it is written for the stand-in")
needs_founders = pytest.mark.skipif(NETWORK == "changed", reason="it handles the first members")
VECTORS = json.loads((ROOT / "docs/spec/vectors.json").read_text())
# Clients ask their ledger unprompted, and the vectors' address for it is not ours.
for _file in VECTORS["committees"].values():
    _file["ledger"]["url"] = "http://127.0.0.1:0"
COMMITTEES = {
    name: Committee.parse(json.dumps(file)) for name, file in VECTORS["committees"].items()
}


def vector(section, name):
    return next(bytes.fromhex(item["hex"]) for item in VECTORS[section] if item["name"] == name)


@dataclass
class Dev:
    """A running `larkspur dev`, whose files are in `dir/larkspur-dev`."""

    dir: Path
    committee: Committee
    pids: list[int]
    ethereum_url: str | None
    ledger_pid: int


@contextmanager
def run_dev(dir, flags=("--round-seconds=0.5",)):
    command = [os.environ["LARKSPUR_BIN"], "dev", "--json", "--base-port=0", *flags]
    with subprocess.Popen(command, cwd=dir, stdout=subprocess.PIPE, text=True) as process:
        try:
            started = json.loads(process.stdout.readline())
            committee = Committee.load(dir / "larkspur-dev/committee.json")
            yield Dev(
                dir, committee, started["pids"], started.get("ethereum_url"), started["ledger_pid"]
            )
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()


@contextmanager
def changed(dev):
    """It has other members and higher limits. Clients still have the first committee file."""
    dir, pipe = dev.dir / "larkspur-dev", subprocess.PIPE
    limits = "--max-payload-bytes=131072", "--max-lifetime-ms=600000"
    with subprocess.Popen(
        [ROOT / "sdk/replace-members.sh", dir, *limits], stdin=pipe, stdout=pipe
    ) as operators:
        assert operators.stdout.readline() == b"replaced\n"
        for pid in dev.pids:
            os.kill(pid, signal.SIGKILL)
        yield replace(dev, pids=[int((dir / f"new-{n}/pid").read_text()) for n in range(4)])


@contextmanager
def chosen_network(dir):
    with (
        run_dev(dir, ON_ETHEREUM) if NETWORK == "ethereum" else run_dev(dir) as first,
        changed(first) if NETWORK == "changed" else nullcontext(first) as running,
    ):
        yield running


def pytest_collection_modifyitems(items):
    if NETWORK:
        items[:] = [item for item in items if {"dev", "own_dev"} & set(item.fixturenames)]


@pytest.fixture(autouse=True)
def clients_have_a_node_and_a_follower(request, monkeypatch):
    names = {"dev", "own_dev"} & set(request.fixturenames)
    if NETWORK == "ethereum" and names:
        dev, init = request.getfixturevalue(*names), Client.__init__

        monkeypatch.setenv("LARKSPUR_ETHEREUM_URL", dev.ethereum_url)

        def with_both(client, committee, options=None):
            options = replace(
                options or Options(), ethereum_url=dev.ethereum_url, is_own_follower=True
            )
            init(client, committee, replace(options, ledger_url=dev.committee.ledger_url))

        monkeypatch.setattr(Client, "__init__", with_both)


@pytest.fixture(scope="session")
def dev(tmp_path_factory):
    with chosen_network(tmp_path_factory.mktemp("dev")) as running:
        yield running


@pytest.fixture
def own_dev(tmp_path):
    """For a test that breaks it."""
    with chosen_network(tmp_path) as running:
        yield running
