"""Runs the guide, the README and the example as a reader would."""

import ast
import asyncio
import itertools
import json
import re
import runpy
import subprocess
import sys
from contextlib import aclosing

import pytest
from conftest import COMMITTEES, ROOT, needs_stand_in, vector

from larkspur import Client, Transaction

NEW_WALLET = "mkdir -p wallet && touch wallet/larkspur-wallet"


def blocks(path):
    return re.findall(r"```python\n(.*?)```", (ROOT / path).read_text(), re.DOTALL)


def python(dev, *arguments):
    subprocess.run(NEW_WALLET, shell=True, cwd=dev.dir, check=True)
    command = [sys.executable, *arguments]
    run = subprocess.run(command, cwd=dev.dir, capture_output=True, text=True, timeout=120)
    assert run.returncode == 0, run.stderr
    return run.stdout


@pytest.mark.parametrize("path", ["sdk/python/README.md", "docs/integrate/python.md"])
@needs_stand_in
def test_the_first_program(dev, path):
    assert NEW_WALLET in (ROOT / path).read_text()
    assert "confirmed at" in (output := python(dev, "-c", blocks(path)[0]))
    assert python(dev, "-c", blocks(path)[0]) == output, "it paid again"
    assert len(blocks(path)[0].splitlines()) < 30


@needs_stand_in
async def test_the_rest_of_the_guide(dev, monkeypatch):
    monkeypatch.chdir(dev.dir)
    first, *rest = blocks("docs/integrate/python.md")
    python(dev, "-c", first)
    names = {}
    exec(first.partition("async def main")[0], names)
    committee = names["Committee"].load("larkspur-dev/committee.json")
    async with names["Client"](committee) as client:
        names |= {"committee": committee, "client": client, "key": names["SenderKey"].generate()}
        for block in rest:
            running = eval(
                compile(block, "python.md", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT), names
            )
            if running:
                await running
    verifier = names["Verifier"](COMMITTEES["of_4"])
    assert names["culprits"](verifier, vector("evidence", "another parent"))


@needs_stand_in
def test_the_market_maker(dev):
    script = ROOT / "examples/market-maker/market_maker.py"
    output = python(dev, script, "--rate", "300", "--seconds", "2")
    assert "600 confirmed, 0 refused, 0 unknown" in output
    assert "600 of them seen in the feed at the confirmed position" in output
    assert "the feed has them in order" in output
    assert "the book has Quote(number=599," in output


def test_the_newest_quote_stands_in_whatever_order_the_log_has_them():
    make_book = runpy.run_path(ROOT / "examples/market-maker/book.py")["Book"]
    quotes = [json.dumps({"number": n, "bid": n, "ask": n + 4}).encode() for n in range(3)]
    junk = [b"\xff", b'{"number": "9", "bid": 1, "ask": 2}']
    for payloads in itertools.permutations(quotes + junk):
        book = make_book()
        for payload in payloads:
            book.apply(b"maker", payload)
        assert book.standing[b"maker"].bid == 2


@needs_stand_in
async def test_the_market_maker_accounts_for_every_quote_after_it_is_killed(own_dev):
    script, outbox = ROOT / "examples/market-maker/market_maker.py", own_dev.dir / "quotes.outbox"
    command = [sys.executable, script, "--rate", "100", "--seconds", "600"]
    async with Client(own_dev.committee) as client, aclosing(client.follow(1)) as feed:
        with subprocess.Popen(command, cwd=own_dev.dir) as maker:
            try:
                async with asyncio.timeout(120):
                    while not (entries := (await anext(feed)).entries):
                        pass
            finally:
                maker.kill()
    *lines, _ = outbox.read_text().split("\n")
    saved = [Transaction.decode(bytes.fromhex(line)) for line in lines]
    assert all(quote in saved and quote.committee_only for _, quote in entries)

    output = python(own_dev, script, "--rate", "10", "--seconds", "1")
    fates = re.search(r"last run's quotes, (\d+) are dead and (\d+) have settled", output)
    assert int(fates[1]) + int(fates[2]) == len(saved) and int(fates[2]) >= len(entries)
    assert not outbox.exists()
