"""What the SDK makes of an Ethereum node's answers."""

import asyncio
import json
import threading

import pytest
from conftest import ROOT

from larkspur import Client, Committee, Dead, NotYetKnown, Options, Refusal, SenderKey
from larkspur._ethereum import EthereumNode

VECTORS = json.loads((ROOT / "docs/spec/ethereum-vectors.json").read_text())
COMMITTEE = Committee.parse(json.dumps(VECTORS["committee"]))
HEADER = VECTORS["final_rounds"][0]["hex"][: 2 * 216]
NEWEST_ROUND = f"0x{32:064x}{216:064x}{HEADER:0<448}"
NO_SLOT = "0x" + "00" * 64


@pytest.mark.parametrize("slot", [NO_SLOT, "0x", "", "0x00", NO_SLOT[:66]])
async def test_only_a_whole_answer_shows_that_there_is_no_slot(
    slot: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def post(_: EthereumNode, body: str) -> bytes:
        call = slot if "0xa73dd29d" in body else NEWEST_ROUND
        others = {"eth_chainId": hex(31337), "eth_getBlockByNumber": {"hash": "0x01"}}
        return json.dumps({"result": others.get(json.loads(body)["method"], call)}).encode()

    async def not_found(*_: object) -> None:
        return None

    monkeypatch.setattr(EthereumNode, "_post", post)
    monkeypatch.setattr(Client, "inclusion", not_found)
    exit_ = SenderKey.generate().sign(COMMITTEE, b"exit", ledger_only=True, expiry_ms=1)
    nobody = "http://127.0.0.1:0"
    members = dict.fromkeys(range(len(COMMITTEE.members)), nobody)
    options = Options(ethereum_url=nobody, ledger_url=nobody, member_urls=members)
    async with Client(COMMITTEE, options) as client:
        if slot == NO_SLOT:
            assert isinstance(await client.fate(exit_), Dead)
        else:
            with pytest.raises(Refusal, match="no whole answer"):
                await client.fate(exit_)


async def test_a_node_that_hangs_leaves_the_programs_threads_free(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    answers = threading.Event()
    monkeypatch.setattr(EthereumNode, "_post", lambda *_: answers.wait() and b"")
    node = EthereumNode(COMMITTEE.contract, "http://127.0.0.1:0", 600)
    calls = asyncio.gather(*[node.newest() for _ in range(100)], return_exceptions=True)
    try:
        await asyncio.sleep(0)
        await asyncio.wait_for(asyncio.to_thread(answers.set), 30)
    finally:
        answers.set()
        await calls


async def test_a_ledger_only_transaction_that_was_not_forced_has_a_fate_with_no_follower(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def post(_: EthereumNode, body: str) -> bytes:
        call = NO_SLOT if "0xa73dd29d" in body else NEWEST_ROUND
        others = {"eth_chainId": hex(31337), "eth_getBlockByNumber": {"hash": "0x01"}}
        return json.dumps({"result": others.get(json.loads(body)["method"], call)}).encode()

    monkeypatch.setattr(EthereumNode, "_post", post)
    nobody = "http://127.0.0.1:0"
    members = dict.fromkeys(range(len(COMMITTEE.members)), nobody)
    options = Options(ethereum_url=nobody, ledger_url=nobody, member_urls=members)
    async with Client(COMMITTEE, options) as client:
        for expiry_ms, fate in [(1, Dead), (1 << 50, NotYetKnown)]:
            exit_ = SenderKey.generate().sign(COMMITTEE, b"", ledger_only=True, expiry_ms=expiry_ms)
            assert isinstance(await client.fate(exit_), fate)
