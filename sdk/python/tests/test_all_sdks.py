"""One order, paid by Python, TypeScript and Rust. The command line stands for Rust."""

import asyncio
import json
import os
import subprocess
import sys
from contextlib import suppress
from dataclasses import replace
from urllib.parse import urlsplit

import pytest
from conftest import ROOT
from test_wallet import it  # noqa: F401

from larkspur import Order

# Each takes the committee file, the order's file and the seed, and prints the id that was paid.
PYTHON = """
import asyncio, os, sys
from larkspur import Client, Committee, Options, Order, Paid, SenderKey, Wallet

async def main(committee, order, seed):
    committee, order = Committee.load(committee), Order.decode(open(order, "rb").read())
    node, url = os.environ.get("LARKSPUR_ETHEREUM_URL"), committee.ledger_url
    options = Options(ethereum_url=node, ledger_url=url, is_own_follower=True, deadline_s=120)
    async with Client(committee, options) as client:
        paid = await Wallet(client, SenderKey(bytes.fromhex(seed))).pay(order)
    print('{"id": "%s"}' % paid.transaction.id.hex())

asyncio.run(main(*sys.argv[1:]))
"""
TYPESCRIPT = """
import { readFileSync } from "node:fs";
import { Client, Committee, Ledger, Order, Sender, Wallet } from "@larkspur/sdk";

const [, file, order, seed] = process.argv;
const committee = Committee.parse(readFileSync(file));
const options = { ethereumUrl: process.env.LARKSPUR_ETHEREUM_URL, isOwnFollower: true };
const ledger = new Ledger(committee, committee.ledger.url, options);
const wallet = new Wallet(new Client(committee), new Sender(Buffer.from(seed, "hex")), { ledger });
const paid = await wallet.pay(Order.decode(readFileSync(order)), { timeoutMs: 120_000 });
console.log(JSON.stringify({ id: paid.transaction.id }));
"""


class Payers:
    def __init__(self, dev, dir):
        self.dev, self.dir, self.copies = dev, dir, 0
        self.committee, self.key = dev.dir / "larkspur-dev/committee.json", dir / "sender.key"
        made = subprocess.check_output(
            [os.environ["LARKSPUR_BIN"], "sender-key", self.key, "--json"]
        )
        self.public = bytes.fromhex(json.loads(made)["sender"])
        self.seed = self.key.read_text().strip()

    def larkspur(self, *arguments, url=None):
        flags = "--json", "--committee", self.committee
        own = "--own-follower", url or self.dev.committee.ledger_url
        return os.environ["LARKSPUR_BIN"], *arguments, *flags, *own

    async def start(self, sdk, order: Order):
        """A new process, with a copy of the order that is its own."""
        self.copies += 1
        (file := self.dir / f"{self.copies}.lkor").write_bytes(order.encoded)
        given = self.committee, file, self.seed
        command = {
            "python": (sys.executable, "-c", PYTHON, *given),
            "typescript": ("node", "--input-type=module", "-e", TYPESCRIPT, *given),
            "rust": self.larkspur("pay", file, "--key", self.key, "--timeout=120"),
        }[sdk]
        cwd = ROOT / "sdk/typescript"
        return await asyncio.create_subprocess_exec(*command, cwd=cwd, stdout=subprocess.PIPE)

    async def pay(self, sdk, order):
        process = await self.start(sdk, order)
        output, _ = await process.communicate()
        assert process.returncode == 0, (sdk, output)
        return bytes.fromhex(json.loads(output)["id"])


SDKS = ["python", "typescript", "rust"]


@pytest.mark.parametrize("attempt", [0, 2])
async def test_one_order_has_one_position(it, dev, tmp_path, attempt):  # noqa: F811
    payers = Payers(dev, tmp_path)
    order = it.order(190_000 - attempt * 200_000, tries=24, step_ms=200_000)
    order = replace(order, sender=payers.public)

    async def crash(sdk, after_s):
        process = await payers.start(sdk, order)
        await asyncio.sleep(after_s)
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()

    # They die at whatever point they have reached, while the others pay.
    crashes = [crash(sdk, after_s) for sdk in SDKS for after_s in (0.02, 0.3, 1)]
    told = await asyncio.gather(*[payers.pay(sdk, order) for sdk in SDKS * 2], *crashes)
    id = order.attempt_id(attempt)
    await it.client.wait_settled(id)
    restored = await asyncio.gather(*[payers.pay(sdk, order) for sdk in SDKS])
    assert told[:6] + restored == [id] * 9
    assert await it.in_log() == [id]


async def test_the_command_line_shows_the_ledger_nothing_that_lives(it, dev, tmp_path):  # noqa: F811
    payers, heard, ledger = Payers(dev, tmp_path), bytearray(), urlsplit(dev.committee.ledger_url)

    async def pipe(reader, writer, copy):
        with suppress(ConnectionError):
            while data := await reader.read(65_536):
                copy += data
                writer.write(data)
        writer.close()

    async def overhear(reader, writer):
        answers, requests = await asyncio.open_connection(ledger.hostname, ledger.port)
        await asyncio.gather(pipe(reader, requests, heard), pipe(answers, writer, bytearray()))

    order = replace(it.order(), sender=payers.public)
    (tmp_path / "order").write_bytes(order.encoded)
    live = it.wallet._key.sign(dev.committee, it.payload)
    (tmp_path / "live").write_bytes(live.encoded)
    async with await asyncio.start_server(overhear, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        for asking in (["fate", "live"], ["pay", "order", "--outcome", "--key", payers.key]):
            command = payers.larkspur(*asking, url=url)
            process = await asyncio.create_subprocess_exec(*command, cwd=tmp_path)
            assert await process.wait() == 5
    assert live.id in heard and order.attempt_id(0) in heard and it.payload not in heard
