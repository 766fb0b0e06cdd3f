"""Runs the guide, the README and the example as a reader would."""

import ast
import asyncio
import itertools
import json
import re
import runpy
import subprocess
import sys
import time
from contextlib import aclosing

import pytest
from conftest import COMMITTEES, ROOT, needs_stand_in, vector

from larkspur import Client, SenderKey, Transaction


def blocks(path):
    return re.findall(r"```python\n(.*?)```", (ROOT / path).read_text(), re.DOTALL)


def python(dev, *arguments):
    command = [sys.executable, *arguments]
    run = subprocess.run(command, cwd=dev.dir, capture_output=True, text=True, timeout=120)
    assert run.returncode == 0, run.stderr
    return run.stdout


@pytest.mark.parametrize("path", ["sdk/python/README.md", "docs/integrate/python.md"])
@needs_stand_in
def test_the_first_program(dev, path):
    output = "".join(python(dev, "-c", blocks(path)[0]) for _ in range(2))
    positions = re.findall(r"^(?:confirmed|settled) at (.*)", output, re.MULTILINE)
    assert len(positions) == 8 and len(set(positions)) == 1, "it paid again"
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
        digits = f"{time.time_ns() // 1_000_000:012x}"
        request_id = f"{digits[:8]}-{digits[8:]}-7cc3-98c4-dc0c0c07398f"
        paid = await names["pay"](names["Wallet"](client, names["key"]), request_id)
        files = paid.proof.encoded, paid.transaction.encoded
        settled = await names["be_paid"](*files, b"pay 5 for " + request_id.encode())
        assert settled.position == paid.position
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


def test_the_outbox_takes_more_quotes_after_a_write_was_cut_anywhere(tmp_path):
    open_outbox = runpy.run_path(ROOT / "examples/market-maker/outbox.py")["Outbox"]
    quotes = [SenderKey.generate().sign(COMMITTEES["of_4"], b"quote") for _ in range(3)]
    whole, torn = (it.encoded.hex() for it in quotes[:2])
    for length in 0, 1, 2, len(torn):
        path = tmp_path / f"{length}.outbox"
        path.write_text(f"{whole}\n{torn[:length]}")
        outbox = open_outbox(path)
        outbox.add(quotes[2:])
        assert outbox.read() == [quotes[0], quotes[2]]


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
