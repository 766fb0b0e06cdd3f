import json
import os
import signal
import subprocess
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from larkspur import Committee

ROOT = Path(__file__).resolve().parents[3]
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


@contextmanager
def run_dev(dir, flags=("--round-seconds=0.5",)):
    command = [os.environ["LARKSPUR_BIN"], "dev", "--json", "--base-port=0", *flags]
    with subprocess.Popen(command, cwd=dir, stdout=subprocess.PIPE, text=True) as process:
        try:
            started = json.loads(process.stdout.readline())
            committee = Committee.load(dir / "larkspur-dev/committee.json")
            yield Dev(dir, committee, started["pids"], started.get("ethereum_url"))
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()


@pytest.fixture(scope="session")
def dev(tmp_path_factory):
    with run_dev(tmp_path_factory.mktemp("dev")) as running:
        yield running


@pytest.fixture
def own_dev(tmp_path):
    """For a test that breaks it."""
    with run_dev(tmp_path) as running:
        yield running
