"""The example's outbox, and what it needs to learn its quotes' fates."""

import runpy
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import pytest
from conftest import ROOT, Dev, needs_stand_in, run_dev

from larkspur import Client, Refusal, SenderKey

SCRIPT = ROOT / "examples/market-maker/market_maker.py"


@pytest.fixture
def example(monkeypatch: pytest.MonkeyPatch) -> dict[str, Any]:
    monkeypatch.syspath_prepend(SCRIPT.parent)
    return runpy.run_path(str(SCRIPT))


def run(dev: Dev, *flags: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, SCRIPT, "--rate=10", "--seconds=1", *flags]
    return subprocess.run(command, cwd=dev.dir, capture_output=True, text=True, timeout=120)


@needs_stand_in
def test_an_outbox_in_use_is_left_alone(dev: Dev, example: dict[str, Any], tmp_path: Path) -> None:
    outbox = example["Outbox"](tmp_path / "quotes")
    quotes = [SenderKey.generate().sign(dev.committee, b"quote", expiry_ms=int(time.time() * 1000))]
    outbox.add(quotes)
    second = run(dev, f"--outbox={outbox.path}")
    assert outbox.read() == quotes
    assert second.returncode == 1 and "another market maker" in second.stderr


async def test_a_quote_that_the_ledger_has_pruned_stops_no_start(
    dev: Dev, example: dict[str, Any], tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    async def pruned(_: object) -> None:
        raise Refusal("pruned", "it is too old")

    outbox = example["Outbox"](tmp_path / "quotes")
    outbox.add([quote := SenderKey.generate().sign(dev.committee, b"quote")])
    async with Client(dev.committee) as client:
        client.fate = pruned
        await example["MarketMaker"](client, outbox).recover()
    said = capsys.readouterr().out
    assert "0 are dead and 0 have settled" in said and quote.id.hex() in said


@needs_stand_in
def test_it_quotes_while_the_last_runs_fates_are_open_and_keeps_only_those(
    dev: Dev, example: dict[str, Any], tmp_path: Path
) -> None:
    path = tmp_path / "quotes"
    expiry_ms = int(time.time() * 1000) + dev.committee.parameters.max_lifetime_ms
    unsent = SenderKey.generate().sign(dev.committee, b"quote", expiry_ms=expiry_ms)
    path.write_text(f"{unsent.encoded.hex()}\n")
    command = [sys.executable, SCRIPT, "--rate=10", "--seconds=600", f"--outbox={path}"]
    seen: set[str] = set()
    with subprocess.Popen(command, cwd=dev.dir) as maker:
        try:
            give_up_at = time.monotonic() + 60
            while not seen - (kept := set(path.read_text().split("\n")[:-1])):
                assert time.monotonic() < give_up_at, "no new quote came and went"
                seen |= kept
                time.sleep(0.02)
        finally:
            maker.kill()
    assert unsent.encoded.hex() in kept


def test_on_ethereum_it_reports_fates_and_does_not_quote_unless_it_can(tmp_path: Path) -> None:
    anvil = ROOT / "contracts/node_modules/.bin/anvil"
    with run_dev(tmp_path, ["--ledger=ethereum", f"--anvil={anvil}", "--round-seconds=1"]) as dev:
        now_ms = int(time.time() * 1000)
        lost = SenderKey.generate().sign(dev.committee, b"", expiry_ms=now_ms, committee_only=True)
        (tmp_path / "quotes.outbox").write_text(f"{lost.encoded.hex()}\n")
        refused = run(dev)
        assert (refused.returncode, refused.stdout) == (1, "")
        assert "--own-follower" in refused.stderr
        node = f"--ethereum-url={dev.ethereum_url}"
        whole = run(dev, node, f"--own-follower={dev.committee.ledger_url}")
        assert whole.returncode == 0, whole.stderr
        assert "1 are dead and 0 have settled" in whole.stdout
        assert "the last settled at" in whole.stdout
