"""What the SDK makes of an Ethereum node's answers."""

import asyncio
import itertools
import json
import threading
from typing import Any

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


@pytest.mark.parametrize("finalized", [5, 15, 25])
async def test_without_the_finalized_state_just_the_final_rounds_count_despite_a_rate_limit(
    finalized: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Rounds 1 and 2 closed in blocks 10 and 20."""
    rounds, calls = VECTORS["final_rounds"][:2], itertools.count(1)

    def post(_: EthereumNode, body: str) -> bytes:
        method, params = (json.loads(body)[key] for key in ("method", "params"))
        if next(calls) % 7 == 0:
            return b'{"error": {"code": 429, "message": "too many requests"}}'
        if method == "eth_call" and params[1] != {"blockHash": "latest"}:
            return b'{"error": {"code": -32000, "message": "that state is not available"}}'
        return json.dumps({"result": result(method, *params[:1])}).encode()

    def result(method: str, first: Any = None) -> object:
        if method == "eth_getBlockByNumber":
            return {"hash": first, "number": hex(200 if first == "latest" else finalized)}
        if method != "eth_call":
            return {"eth_chainId": hex(31337), "eth_getLogs": [{"data": NEWEST_ROUND}]}[method]
        function, number = first["data"][:10], int(first["data"][10:] or "0", 16)
        return {
            "0x590d34b7": f"0x{10 * number:064x}",
            "0xd123ce4a": "0x" + rounds[number == 2]["round_digest"],
            "0xb17a495f": NEWEST_ROUND.replace(HEADER, rounds[1]["hex"][: 2 * 216]),
            "0xa73dd29d": NO_SLOT,
        }[function]

    monkeypatch.setattr(EthereumNode, "_post", post)
    node, last = EthereumNode(COMMITTEE.contract, "http://127.0.0.1:0", 600), finalized // 10
    assert (newest.round if (newest := await node.newest()) else 0) == last
    for number, it in enumerate(rounds, 1):
        assert await node.shows_unforced(bytes(40), number) == (number <= last)
        if number <= last:
            assert (await node.digest(number)).hex() == it["round_digest"]
        else:
            with pytest.raises(Refusal, match="not final"):
                await node.digest(number)
