"""Look-ups of forced transactions, against a scripted Ethereum node and follower."""

import asyncio
import json
from unittest.mock import Mock

import pytest
from conftest import ROOT

from larkspur import Client, Committee, NotYetKnown, Options, Refusal, SenderKey
from larkspur._encoding import decode
from larkspur._ethereum import EthereumNode
from larkspur._ledger import Inbox, SettlementProof

VECTORS = json.loads((ROOT / "docs/spec/ethereum-vectors.json").read_text())
COMMITTEE = Committee.parse(json.dumps(VECTORS["committee"]))
ROUND = VECTORS["inboxes"][0]
FORCED = decode(bytes.fromhex(ROUND["hex"]), Inbox.read).transactions
CLOSED = f"0x{32:064x}{216:064x}{ROUND['hex'][: 2 * 216]:0<448}"
SETTLED = decode(bytes.fromhex(VECTORS["settlement_proofs"][0]["hex"]), SettlementProof.read)
NOBODY = "http://127.0.0.1:0"
# Round 1 spans blocks 0 to 63, and these have its transactions.
LAST_BLOCK, FORCED_IN = 63, (1, 9, 20)
HALVED = [(0, 63), (0, 31), (0, 15), (0, 7), (8, 15), (16, 31), (16, 23)]
UNAVAILABLE = b"<html>Service Temporarily Unavailable</html>"


def script_node(monkeypatch, slot_round, refuse=lambda *_: None):
    """Round 1 is final. `refuse` may replace the answer to a search of `Forced` events."""

    def logs(wanted):
        if wanted["topics"][0].startswith("0x9735"):
            return [{"data": CLOSED}]
        first, last = int(wanted["fromBlock"], 16), int(wanted["toBlock"], 16)
        events = [
            {"data": f"0x{offset:064x}{64:064x}{len(it.encoded):064x}{it.encoded.hex()}"}
            for offset, it in enumerate(FORCED)
            if first <= FORCED_IN[offset] <= last
        ]
        return refuse(first, last) or events

    def call(wanted):
        return {
            "0x590d34b7": f"0x{LAST_BLOCK if wanted['data'].endswith('1') else 0:064x}",
            "0xd123ce4a": "0x" + ROUND["round_digest"],
            "0xb17a495f": CLOSED,
            "0xa73dd29d": f"0x{slot_round:064x}{0:064x}",
        }[wanted["data"][:10]]

    def post(_, body):
        request = json.loads(body)
        result = {
            "eth_chainId": lambda: hex(31337),
            "eth_getBlockByNumber": lambda _: {"hash": "0x01"},
            "eth_call": call,
            "eth_getLogs": logs,
        }[request["method"]](*request["params"][:1])
        return result if isinstance(result, bytes) else json.dumps({"result": result}).encode()

    monkeypatch.setattr(EthereumNode, "_post", post)
    return EthereumNode(COMMITTEE.contract, NOBODY, 600)


def client_with_an_open_slot(monkeypatch, follower):
    script_node(monkeypatch, slot_round=2)
    monkeypatch.setattr("larkspur._ledger_calls._FOLLOWER_HEAD_START_S", 0)
    monkeypatch.setattr(Client, "_served_inclusion", follower)
    members = dict.fromkeys(range(len(COMMITTEE.members)), NOBODY)
    return Client(COMMITTEE, Options(ethereum_url=NOBODY, ledger_url=NOBODY, member_urls=members))


@pytest.mark.parametrize("code", ["unreachable", "pruned"])
async def test_a_slot_in_an_open_round_does_not_hide_the_followers_refusal(monkeypatch, code):
    async def refuse(*_):
        raise Refusal(code, code)

    async with client_with_an_open_slot(monkeypatch, refuse) as client:
        with pytest.raises(Refusal, match=code):
            await client.inclusion(SETTLED.id)


async def test_a_slot_in_an_open_round_does_not_hide_a_slow_followers_proof(monkeypatch):
    is_read = asyncio.Event()

    async def serve_late(*_):
        await is_read.wait()
        return SETTLED

    async def read(node, id, read=EthereumNode.forced):
        forced = await read(node, id)
        is_read.set()
        return forced

    monkeypatch.setattr(EthereumNode, "forced", read)
    async with client_with_an_open_slot(monkeypatch, serve_late) as client:
        assert await client.inclusion(SETTLED.id) == SETTLED


async def test_fate_does_not_wait_for_a_follower_while_the_slots_round_is_open(monkeypatch):
    async def hang(*_):
        await asyncio.Future()

    async with asyncio.timeout(60), client_with_an_open_slot(monkeypatch, hang) as client:
        assert await client.fate(SenderKey.generate().sign(COMMITTEE, b"pay")) == NotYetKnown()


@pytest.mark.parametrize("body", [b"<html>Gateway Time-out</html>", b'{"error": "too wide"}'])
async def test_a_search_that_a_gateway_refuses_is_halved(monkeypatch, body):
    node = script_node(monkeypatch, 1, lambda first, last: last - first >= 8 and body)
    assert (await node.forced(FORCED[0].id)).proof.id == FORCED[0].id


def behind_a_gateway(monkeypatch, refuse, first_answers=()):
    """A scripted node, whose answer `UNAVAILABLE` has HTTP status 503."""
    over_http, answers = EthereumNode._post, iter(first_answers)
    node = script_node(monkeypatch, 1, refuse)
    scripted = node._post

    def connect(*_, **__):
        def request(_method, _target, body, _headers):
            answer = next(answers, None) or scripted(body)
            status = 503 if answer == UNAVAILABLE else 200
            connection.getresponse.return_value = Mock(status=status, read=lambda _: answer)

        connection = Mock(request=request)
        return connection

    monkeypatch.setattr(EthereumNode, "_post", over_http)
    monkeypatch.setattr("larkspur._ethereum.HTTPConnection", connect)
    return node


async def test_http_503_is_waited_out_in_a_call_and_in_a_whole_search(monkeypatch):
    searches = []

    def refuse(first, last):
        searches.append((first, last))
        return len(searches) == 1 and UNAVAILABLE

    node = behind_a_gateway(monkeypatch, refuse, [UNAVAILABLE])
    assert (await node.forced(FORCED[0].id)).proof.id == FORCED[0].id
    assert searches == [(0, 63), (0, 63)]


async def test_http_503_is_not_waited_out_in_a_half_of_a_search(monkeypatch):
    searches = []

    def refuse(first, last):
        searches.append((first, last))
        too_wide = b'{"error": {"code": -32602}}' if last == LAST_BLOCK else UNAVAILABLE
        return last - first >= 8 and too_wide

    node = behind_a_gateway(monkeypatch, refuse)
    assert (await node.forced(FORCED[0].id)).proof.id == FORCED[0].id
    assert searches == HALVED


async def test_a_search_goes_on_where_it_failed_and_ends_at_the_last_transaction(monkeypatch):
    searches = []

    def refuse(first, last):
        searches.append((first, last))
        if (first, last) in [(0, 63), (16, 31)]:
            raise TimeoutError
        return last - first >= 8 and b'{"error": {"code": -32602}}'

    node = script_node(monkeypatch, 1, refuse)
    for _ in range(2):
        with pytest.raises(Refusal, match="no answer"):
            await node.forced(FORCED[0].id)
    assert (await node.forced(FORCED[0].id)).proof.id == FORCED[0].id
    assert searches == HALVED


async def test_a_search_that_lacked_an_event_is_begun_again(monkeypatch):
    answers = [b'{"result": []}']
    node = script_node(monkeypatch, 1, lambda *_: answers and answers.pop())
    with pytest.raises(Refusal, match="lacks events"):
        await node.forced(FORCED[0].id)
    assert (await node.forced(FORCED[0].id)).proof.id == FORCED[0].id
