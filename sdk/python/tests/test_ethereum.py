"""The client against `larkspur dev --ledger ethereum`."""

import asyncio
import json
import os
import socket
import subprocess
import threading
import time
from contextlib import aclosing, contextmanager
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from conftest import ON_ETHEREUM, run_dev

from larkspur import (
    Client,
    Dead,
    ForcedProof,
    Invalid,
    NotYetKnown,
    Options,
    Order,
    Refusal,
    SenderKey,
    SettlementProof,
    Unknown,
    Verifier,
    Wallet,
)
from larkspur._ethereum import EthereumNode

KEY = SenderKey.generate()
TIMEOUT_S = 120


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    with run_dev(tmp_path_factory.mktemp("ethereum"), ON_ETHEREUM) as running:
        yield running


async def test_a_payment_needs_no_node_and_its_proof_verifies_only_by_the_contracts_round(chain):
    committee, options = chain.committee, Options(ethereum_url=chain.ethereum_url)
    async with (
        asyncio.timeout(TIMEOUT_S),
        Client(committee) as plain,
        Client(committee, options) as client,
    ):
        held = (await plain.submit(KEY.sign(committee, b"pay"))).preconfirmation
        proof = await client.wait_settled(held)
        assert proof.position == held.position
        assert await client.settle([held]) == [proof] == [await client.verify(proof.encoded)]
        async with aclosing(plain.follow_headers(1)) as headers:
            async for certified in headers:
                if certified.header.first.round >= 3:
                    break

        with pytest.raises(Invalid, match="needs_chain"):
            Verifier(committee).settlement_proof(proof.encoded)
        with pytest.raises(Invalid, match="needs_chain"):
            await plain.wait_settled(held)
        forged = bytearray(proof.encoded)
        # The last byte of the round's `closed_ms`.
        forged[5 + 23] ^= 1
        with pytest.raises(Invalid, match="not_on_chain"):
            await client.verify(bytes(forged))

    elsewhere = replace(committee, contract=replace(committee.contract, chain_id=31338))
    async with Client(elsewhere, options) as misled:
        with pytest.raises(Refusal, match="wrong_network"):
            await misled.verify(proof.encoded)


async def test_only_a_ledger_only_transaction_is_found_dead_without_the_callers_own_follower(chain):
    committee, options = chain.committee, Options(ethereum_url=chain.ethereum_url)
    trusting = replace(options, ledger_url=committee.ledger_url, is_own_follower=True)
    now_ms = int(time.time() * 1000)
    ordinary = KEY.sign(committee, b"never", expiry_ms=now_ms)
    ledger_only = KEY.sign(committee, b"never", expiry_ms=now_ms, ledger_only=True)
    async with (
        asyncio.timeout(TIMEOUT_S),
        Client(committee, options) as client,
        Client(committee, trusting) as own,
    ):
        assert isinstance(await own.wait_fate(ordinary), Dead)
        assert await client.fate(ordinary) == NotYetKnown()
        assert isinstance(await client.wait_fate(ledger_only), Dead)


@pytest.mark.parametrize("is_silent, life_ms", [(True, 20_000), (False, 200_000)])
async def test_a_wallet_gives_the_ledgers_proof_and_a_merchant_checks_it_with_a_node(
    chain, is_silent, life_ms
):
    class Unanswered(Client):
        async def send(self, transaction, *, deadline_s=TIMEOUT_S):
            await (await super().send(transaction))
            silent_s = deadline_s if is_silent else 0
            return asyncio.ensure_future(asyncio.sleep(silent_s, Unknown(transaction, None)))

    order = Order(chain.committee.network, KEY.public, "k", int(time.time()) * 1000 + life_ms, b"5")
    options = Options(ethereum_url=chain.ethereum_url, deadline_s=TIMEOUT_S)
    async with Unanswered(chain.committee, options) as client:
        paid = await Wallet(client, KEY).pay(order)
        assert isinstance(paid.proof, SettlementProof)
        expected = {"sender": None, "payload": b"5", "transaction": paid.transaction.encoded}
        assert await client.verify_payment(paid.proof.encoded, **expected) == paid
    async with Client(chain.committee) as without_node:
        assert (await Wallet(without_node, KEY).outcome(order)).position == paid.position


async def force(client, transaction):
    """Sends it to the contract from the chain's last account, as an Ethereum wallet would."""
    data, node = transaction.encoded, client._node
    call = {
        "from": (await node._ask("eth_accounts"))[-1],
        "to": client.committee.contract.address,
        "gas": "0x100000",
        "data": f"0x4965c9d5{32:064x}{len(data):064x}{data.hex()}{'00' * (-len(data) % 32)}",
    }
    await node._ask("eth_sendTransaction", call)


@pytest.mark.parametrize("lie", ["not_found", "pruned", "silence"])
async def test_a_follower_cannot_withhold_a_forced_proof(chain, monkeypatch, lie):
    async def refuse(*_):
        raise Refusal(lie, lie)

    def post_with_a_limit(node, body, post=EthereumNode._post):
        if '"eth_getLogs"' in body:
            (wanted,) = json.loads(body)["params"]
            if wanted["fromBlock"] != wanted["toBlock"]:
                return b'{"error": {"code": -32602, "message": "the range is too long"}}'
        return post(node, body)

    monkeypatch.setattr(EthereumNode, "_post", post_with_a_limit)
    if lie != "silence":
        monkeypatch.setattr(Client, "_call_ledger", refuse)
    exits = [KEY.sign(chain.committee, b"exit", ledger_only=True) for _ in range(3)]
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = f"http://127.0.0.1:{silent.getsockname()[1]}"
        options = Options(ethereum_url=chain.ethereum_url, ledger_url=url)
        async with asyncio.timeout(TIMEOUT_S), Client(chain.committee, options) as client:
            for each in exits:
                await force(client, each)
            for each in exits:
                proof = (await client.wait_fate(each)).proof
                assert isinstance(proof, ForcedProof) and proof.id == each.id
                assert await client.verify(proof.encoded) == proof


async def wide_searches(chain, monkeypatch, refusals):
    """The searches of several blocks for one forced proof, if a provider refuses the first ones."""
    searches = []

    def post_with_a_limit(node, body, post=EthereumNode._post):
        if '"eth_getLogs"' in body:
            (wanted,) = json.loads(body)["params"]
            if wanted["fromBlock"] != wanted["toBlock"]:
                searches.append(body)
                if len(searches) <= refusals:
                    return b'{"error": {"code": -32005, "message": "limit exceeded"}}'
        return post(node, body)

    exit_ = KEY.sign(chain.committee, b"exit", ledger_only=True)
    options = Options(ethereum_url=chain.ethereum_url)
    async with asyncio.timeout(TIMEOUT_S), Client(chain.committee, options) as client:
        await force(client, exit_)
        await client.wait_settled(exit_.id)
        monkeypatch.setattr(EthereumNode, "_post", post_with_a_limit)
        assert (await client._node.forced(exit_.id)).proof.id == exit_.id
    return searches


async def test_the_halves_of_a_search_that_is_too_wide_are_not_repeated(chain, monkeypatch):
    whole, *later = await wide_searches(chain, monkeypatch, float("inf"))
    halves = [it for it in later if it != whole]
    assert len(halves) == len(set(halves))


async def test_a_search_that_meets_a_limit_on_the_rate_is_repeated_whole(chain, monkeypatch):
    searches = await wide_searches(chain, monkeypatch, 2)
    assert searches == searches[:1] * 3


@contextmanager
def gateway(node, status):
    """Its URL. It refuses its first call with this HTTP status, and passes on all others."""
    refusals = iter([(status, b"<html>Slow down</html>")])

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            call = self.rfile.read(int(self.headers["content-length"])).decode()
            code, answer = next(refusals, None) or (200, node._post(call))
            self.send_response(code)
            self.send_header("content-length", str(len(answer)))
            self.send_header("connection", "close")
            self.end_headers()
            self.wfile.write(answer)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


async def verify_behind_a_gateway(chain, file, status):
    """Runs `larkspur verify` on a settlement proof."""
    options = Options(ethereum_url=chain.ethereum_url)
    async with asyncio.timeout(TIMEOUT_S), Client(chain.committee, options) as client:
        held = (await client.submit(KEY.sign(chain.committee, b"pay"))).preconfirmation
        file.write_bytes((await client.wait_settled(held)).encoded)
        with gateway(client._node, status) as url:
            command = [os.environ["LARKSPUR_BIN"], "verify", file, f"--ethereum-url={url}"]
            return await asyncio.to_thread(
                subprocess.run, command, cwd=chain.dir, capture_output=True, text=True
            )


async def test_the_command_line_waits_out_a_gateways_429(chain, tmp_path):
    ended = await verify_behind_a_gateway(chain, tmp_path / "proof", 429)
    assert ended.returncode == 0, ended.stderr


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="HTTP error 503"))
async def test_known_issue_the_command_line_does_not_wait_out_a_gateways_503(chain, tmp_path):
    ended = await verify_behind_a_gateway(chain, tmp_path / "proof", 503)
    assert ended.returncode == 0, ended.stderr


async def test_a_settlement_proof_that_comes_while_the_contract_is_read_is_preferred(
    chain, monkeypatch
):
    is_asked, has_served = asyncio.Event(), asyncio.Event()

    async def serve_late(client, key, serve=Client._served_inclusion):
        await is_asked.wait()
        proof = await serve(client, key)
        has_served.set()
        return proof

    async def read_slowly(node, id, read=EthereumNode.forced):
        is_asked.set()
        await has_served.wait()
        return await read(node, id)

    exit_ = KEY.sign(chain.committee, b"exit", ledger_only=True)
    options = Options(ethereum_url=chain.ethereum_url)
    async with asyncio.timeout(TIMEOUT_S), Client(chain.committee, options) as client:
        await force(client, exit_)
        await client.wait_settled(exit_.id)
        monkeypatch.setattr(Client, "_served_inclusion", serve_late)
        monkeypatch.setattr(EthereumNode, "forced", read_slowly)
        assert isinstance(await client.inclusion(exit_.id), SettlementProof)


async def test_a_void_slot_is_not_given_for_a_settled_payment(chain, monkeypatch):
    async def deny(*_):
        raise Refusal("not_found", "it is unknown")

    options = Options(ethereum_url=chain.ethereum_url)
    async with asyncio.timeout(TIMEOUT_S), Client(chain.committee, options) as client:
        payment = KEY.sign(chain.committee, b"pay")
        later = KEY.sign(chain.committee, b"exit", ledger_only=True)
        await client.wait_settled((await client.submit(payment)).preconfirmation)
        for each in (payment, later):
            await force(client, each)
        await client.wait_settled(later.id)
        monkeypatch.setattr(Client, "_call_ledger", deny)
        assert isinstance(await client.inclusion(later.id), ForcedProof)
        with pytest.raises(Refusal, match="catching_up"):
            await client.inclusion(payment.id)
