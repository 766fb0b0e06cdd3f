"""A client that pinned the first committee file, while the committee changes."""

import asyncio
import hmac
import json
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, aclosing, suppress
from dataclasses import dataclass
from functools import partial
from hashlib import sha256
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock

import grpc
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from py_arkworks_bls12381 import G1Point, Scalar
from test_byzantine import answers, confirms, feeds, finds, looks_up, refuses
from test_epochs import EPOCH_VERIFIERS, EPOCHS, KEYS, TRUSTED, epoch_vector

from larkspur import (
    Client,
    Committee,
    Committees,
    Confirmed,
    Invalid,
    Options,
    Order,
    Preconfirmation,
    Refusal,
    SafetyViolation,
    SenderKey,
    Unknown,
    Verifier,
    Wallet,
    _catch_up,
)
from larkspur._crypto import SIG, tagged, tagged_hash
from larkspur._rpc import Server
from larkspur.v1 import common_pb2, epochs_pb2, ledger_pb2

# By epoch, the seeds of the members that certify.
SIGNERS = {1: [0, 1, 2], 2: [2, 3, 4, 5, 6], 3: [9, 10, 11]}
ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
# Where fields begin in a header, and in a batch.
PARENT, CHECKPOINT, OPENED_BY, END, SIGNATURE, DATA = 69, 229, 261, 325, 342, 390


def secret(seed: int) -> int:
    """The IETF draft's KeyGen."""
    key = hmac.digest(sha256(b"BLS-SIG-KEYGEN-SALT-").digest(), bytes([seed] * 32 + [0]), "sha256")
    first = hmac.digest(key, b"\0\x30\1", "sha256")
    return int.from_bytes((first + hmac.digest(key, first + b"\0\x30\2", "sha256"))[:48])


@dataclass
class Story:
    """The vectors' log of three epochs, signed again with other URLs. Heights 3 and 6 close."""

    pinned: Committee
    batches: dict[int, bytes]
    closings: list[bytes]
    proof: Preconfirmation


def story(urls: list[str], later_ledger_url: str | None = None) -> Story:
    """`urls` has the ledger's, and then that of each epoch's members."""

    def moved(file: Any) -> bytes:
        members = [each | {"url": urls[file["epoch"]]} for each in file["members"]]
        ledger = file["ledger"] | {"url": (file["epoch"] > 1 and later_ledger_url) or urls[0]}
        return json.dumps(file | {"members": members, "ledger": ledger}).encode()

    batches, closings, parent, opened_by = {}, [], bytes(32), bytes(32)
    for height in range(1, 9):
        old = epoch_vector("batches", f"height {height}")
        certified, end = bytearray(old[:DATA]), DATA + 4 + int.from_bytes(old[DATA:][:4])
        checkpoint = old[DATA + 4 : end]
        if height % 3 == 0:
            file = moved(json.loads(checkpoint[-4 - int.from_bytes(checkpoint[-4:]) : -4]))
            checkpoint = file + len(file).to_bytes(4)
        certified[PARENT : PARENT + 32], certified[OPENED_BY : OPENED_BY + 32] = parent, opened_by
        certified[CHECKPOINT:OPENED_BY] = tagged_hash(b"checkpoint", checkpoint)
        parent = tagged_hash(b"header", bytes(certified[:END]))
        key = Scalar(sum(map(secret, SIGNERS[(height + 2) // 3])) % ORDER)
        certified[SIGNATURE:] = (G1Point.hash_to_curve(parent, SIG) * key).to_compressed_bytes()
        front = bytes(certified) + len(checkpoint).to_bytes(4) + checkpoint
        batches[height] = front + old[end:]
        if height % 3 == 0:
            closings.append(b"LKCP\1" + front)
            opened_by = parent
    pinned = Committee.parse(moved(EPOCHS["verifiers"]["1"]["committee"]))
    old = epoch_vector("preconfirmations", "of the third epoch")
    verifier = Verifier(Committees(pinned, b"".join(closings)))
    proof = verifier.preconfirmation(old[:5] + batches[8][:DATA] + old[5 + DATA :])
    return Story(pinned, batches, closings, proof)


def gives(closings: list[bytes]) -> dict[str, Any]:
    """One at a time, so that the client has to ask again."""

    async def page(request: bytes, _: object) -> bytes:
        after = epochs_pb2.ClosingsRequest.FromString(request).after
        proofs = b"".join(closings[after - 1 : after])
        return epochs_pb2.ClosingsResponse(closing_proofs=proofs).SerializeToString()

    return {"Closings": grpc.unary_unary_rpc_method_handler(page)}


def streams(method: str, *responses: Any) -> dict[str, Any]:
    async def call(_request: bytes, _: object) -> AsyncIterator[bytes]:
        for response in responses:
            yield response.SerializeToString()
        await asyncio.Future()

    return {method: grpc.unary_stream_rpc_method_handler(call)}


async def client_of(stack: AsyncExitStack, trusted: Any, services: dict[str, Any]) -> Client:
    """One server stands for the ledger and every member."""
    server = grpc.aio.server()
    url = f"http://127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    for name, methods in services.items():
        handler = grpc.method_handlers_generic_handler(f"larkspur.v1.{name}", methods)
        server.add_generic_rpc_handlers([handler])
    await server.start()
    stack.push_async_callback(server.stop, None)
    stack.push_async_exit(client := Client(trusted, only(url, ledger_url=url)))
    return client


Start = Callable[[int, int], Awaitable[tuple[Story, list[str]]]]


@pytest.fixture
async def network() -> AsyncIterator[Start]:
    """Starts the ledger, and one server for each epoch's members. Only the last confirms.

    The arguments say how many closing proofs the ledger and the members have. With none, they are
    of a release that does not serve them.
    """
    async with AsyncExitStack() as stack:

        async def start(at_ledger: int, at_members: int) -> tuple[Story, list[str]]:
            servers = [grpc.aio.server() for _ in range(4)]
            urls = [f"http://127.0.0.1:{it.add_insecure_port('127.0.0.1:0')}" for it in servers]
            world = story(urls)
            for epoch, server in enumerate(servers):
                held = {h: batch for h, batch in world.batches.items() if h <= 3 * epoch}
                posted = ledger_pb2.Standing(preconfirmation=world.proof.encoded)
                services = {
                    0: {"Ledger": looks_up(posted)},
                    3: {"Member": confirms(world.proof) | finds(world.proof) | feeds(held)},
                }.get(epoch, {"Member": refuses("shutting_down") | feeds(held)})
                if count := at_members if epoch else at_ledger:
                    services["Epochs"] = gives(world.closings[:count])
                for name, methods in services.items():
                    handler = grpc.method_handlers_generic_handler(f"larkspur.v1.{name}", methods)
                    server.add_generic_rpc_handlers([handler])
                await server.start()
                stack.push_async_callback(server.stop, None)
            return world, urls

        yield start


def only(url: str, **options: Any) -> Options:
    return Options(member_urls=dict.fromkeys(range(4), url), **options)


async def test_the_ledger_leads_to_the_newest_members(network: Start) -> None:
    world, _ = await network(2, 0)
    async with Client(world.pinned) as client:
        outcome = await client.submit(world.proof.transaction)
        assert outcome == Confirmed(world.proof.transaction, world.proof)
        assert client.committee.epoch == 3
    async with Client(world.pinned) as client:
        stream = client.stream(SenderKey.generate())
        assert await (await stream.send(world.proof.transaction)) == outcome
    for ask in (Client.lookup, Client.inclusion):
        client = Client(world.pinned)
        assert await ask(client, world.proof.id) == world.proof
        await client.__aexit__()


@pytest.mark.parametrize("call", ["send", "send_all", "stream", "lookup", "follow"])
@pytest.mark.parametrize("ledger_s", [0.3, 1000])
async def test_no_member_is_used_before_the_ledger_has_had_a_second(
    network: Start, call: str, ledger_s: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def slowly(*arguments: Any, real: Any = Server.call_once) -> Any:
        await asyncio.sleep(ledger_s)
        return await real(*arguments)

    monkeypatch.setattr(Server, "call_once", slowly)
    world, urls = await network(2, 2)
    transaction, began = world.proof.transaction, time.monotonic()
    async with AsyncExitStack() as stack, asyncio.timeout(60):
        stack.push_async_exit(client := Client(world.pinned, only(urls[3])))
        feed = await stack.enter_async_context(aclosing(client.follow(1)))
        assert await {
            "send": lambda: client.send(transaction),
            "send_all": lambda: client.send_all([transaction]),
            "stream": lambda: client.stream(SenderKey.generate()).send(transaction),
            "lookup": lambda: client.lookup(transaction.id),
            "follow": lambda: anext(feed),
        }[call]()
        assert client._catch_up.has_asked_ledger.is_set() or time.monotonic() - began >= 0.99


async def test_a_member_that_confirms_in_a_new_epoch_supplies_the_proofs(network: Start) -> None:
    world, urls = await network(0, 2)
    async with Client(world.pinned, only(urls[3])) as client:
        assert isinstance(await client.submit(world.proof.transaction), Confirmed)


async def test_an_epoch_that_nobody_can_prove_is_not_believed(network: Start) -> None:
    world, urls = await network(0, 1)
    async with Client(world.pinned, only(urls[3], deadline_s=1)) as client:
        assert isinstance(await client.submit(world.proof.transaction), Unknown)
        assert client.committee.epoch == 2


async def test_a_feed_learns_from_its_batches_and_moves(network: Start) -> None:
    world, _ = await network(0, 0)
    async with Client(world.pinned) as client, aclosing(client.follow(1)) as feed:
        assert [(await anext(feed)).header.epoch for _ in range(8)] == [1, 1, 1, 2, 2, 2, 3, 3]


async def test_a_feed_resumes_from_a_bookmark_of_a_later_epoch(network: Start) -> None:
    world, _ = await network(2, 0)
    async with Client(world.pinned) as client, aclosing(client.follow(1)) as feed:
        bookmark = [await anext(feed) for _ in range(4)][-1].certified.encoded
    async with Client(world.pinned) as client, aclosing(client.follow(bookmark)) as feed:
        assert (await anext(feed)).header.height == 5


async def test_the_ledgers_closing_proof_stops_a_client_that_another_has_led_away(
    network: Start,
) -> None:
    world, urls = await network(2, 0)
    fooled = Committees(world.pinned, story([urls[1]] * 4).closings[0])
    async with Client(fooled) as client:
        for call in (client.lookup(world.proof.id), client.refresh_committees()):
            with pytest.raises(SafetyViolation) as caught:
                await call
            assert client.verifier.evidence(caught.value.files[0]).culprits == (0, 1, 2)
        with pytest.raises(SafetyViolation):
            await client.submit(world.proof.transaction)


@pytest.mark.parametrize("name", ["a closing header's child in its epoch", "the same, early"])
@pytest.mark.parametrize("in_bulk", [False, True])
async def test_a_false_preconfirmation_above_a_closing_header_names_the_signers_of_both(
    name: str, in_bulk: bool
) -> None:
    server = grpc.aio.server()
    world = story([f"http://127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"] * 4)
    settled = epoch_vector("settlement_proofs", "of the third epoch")
    final = EPOCH_VERIFIERS["1_to_3"].settlement_proof(settled).round
    headers = {height: batch[:DATA] for height, batch in world.batches.items()}
    ledger = answers("Status", ledger_pb2.LedgerStatus(final_round=final.encoded)) | feeds(headers)
    paths = ledger_pb2.SettleResponse(final_round=final.encoded, header_paths=[b"\0"])
    ledger |= looks_up("not_found") | answers("Settle", paths)
    for service, methods in {"Ledger": ledger, "Epochs": gives(world.closings)}.items():
        handler = grpc.method_handlers_generic_handler(f"larkspur.v1.{service}", methods)
        server.add_generic_rpc_handlers([handler])
    await server.start()
    first = Verifier(world.pinned)
    held = first.preconfirmation(epoch_vector("preconfirmations", name))
    async with AsyncExitStack() as stack:
        stack.push_async_callback(server.stop, None)
        client = Client(world.pinned)
        stack.push_async_exit(client)
        with pytest.raises(SafetyViolation) as caught:
            await (client.settle([held]) if in_bulk else client.wait_settled(held))
    assert len(first.evidence(caught.value.files[0]).culprits) > first.committee.max_faulty


async def test_a_false_ledgers_answer_does_not_keep_a_client_from_the_true_one(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(_catch_up, "_ASK_LEDGER_AGAIN_AFTER_S", 0)
    true, false = (story([f"http://127.0.0.1:{port}"] * 4) for port in (1, 2))
    fooled, calls = Committees(true.pinned, false.closings[0]), []

    async def misses_one_call(*_: object) -> epochs_pb2.ClosingsResponse:
        calls.append(None)
        if len(calls) == 1:
            raise Refusal("unreachable", "it is restarting")
        return epochs_pb2.ClosingsResponse(closing_proofs=true.closings[0])

    async def has_none(*_: object) -> epochs_pb2.ClosingsResponse:
        return epochs_pb2.ClosingsResponse()

    ledgers: list[Any] = [
        SimpleNamespace(url=committee.ledger_url, call_once=call)
        for committee, call in zip(fooled.all, (misses_one_call, has_none), strict=True)
    ]
    catch_up = _catch_up.CatchUp(fooled, lambda: ledgers)
    # Nothing here takes time, but for the hour's wait.
    for _ in range(100):
        await asyncio.sleep(0)
    await catch_up.close()
    assert calls
    assert fooled.rivals, "the true ledger was not asked again"


async def test_a_client_that_has_seen_rival_closings_checks_none_of_the_ledgers_proofs() -> None:
    true, false = (story([f"http://127.0.0.1:{port}"] * 4) for port in (1, 2))
    stopped = Committees(true.pinned, false.closings[0])
    with pytest.raises(Invalid, match="rival_closing"):
        stopped.learn(true.closings[0])
    unsigned = b"LKFP\2" + bytes(325)
    async with Client(stopped) as till:
        with pytest.raises(SafetyViolation):
            await till.verify(unsigned)
        with pytest.raises(SafetyViolation):
            await till.verify_payment(unsigned, sender=None, payload=b"")


async def test_a_ledger_that_has_moved_is_found_through_the_members() -> None:
    server = grpc.aio.server()
    url = f"http://127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    world = story(["http://127.0.0.1:0", url, url, url], later_ledger_url=url)
    posted = ledger_pb2.Standing(preconfirmation=world.proof.encoded)
    for name, methods in {"Ledger": looks_up(posted), "Epochs": gives(world.closings)}.items():
        handler = grpc.method_handlers_generic_handler(f"larkspur.v1.{name}", methods)
        server.add_generic_rpc_handlers([handler])
    await server.start()
    try:
        async with Client(world.pinned) as client:
            assert await client.inclusion(world.proof.id) == world.proof
    finally:
        await server.stop(None)


@pytest.mark.parametrize("at_members", [2, 0])
async def test_a_frozen_server_does_not_hold_up_a_large_payment(
    network: Start, at_members: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def frozen(*_: object) -> None:
        await asyncio.Future()

    world, _ = await network(0, at_members)
    async with AsyncExitStack() as stack:
        client = Client(world.pinned, Options(deadline_s=600 if at_members else 0.1))
        stack.push_async_exit(client)
        monkeypatch.setattr(client._catch_up._ledgers()[0], "call", frozen)
        monkeypatch.setattr(client, "send", AsyncMock(side_effect=RuntimeError("it was sent")))
        # Only the members can say whether the limit has been raised.
        key = SenderKey.generate()
        order = Order(world.pinned.network, key.public, "k", 10**13, bytes(65_537))
        paying = Wallet(client, key).pay(order)
        with pytest.raises(RuntimeError, match="it was sent"):
            await asyncio.wait_for(paying, 30)


@pytest.mark.parametrize("knows", [(2, 0), (0, 2)])
async def test_retired_keys_do_not_fool_an_online_till_that_has_an_old_file(
    network: Start, knows: tuple[int, int], monkeypatch: pytest.MonkeyPatch
) -> None:
    world, _ = await network(*knows)
    old = epoch_vector("preconfirmations", "of the first epoch")
    held = Verifier(world.pinned).preconfirmation(
        old[:5] + world.batches[1][:DATA] + old[5 + DATA :]
    )
    async with AsyncExitStack() as stack:
        options = Options(ledger_url=None if knows[0] else "http://127.0.0.1:0")
        stack.push_async_exit(till := Client(world.pinned, options))
        sell = partial(till.verify_payment, sender=None, payload=held.transaction.payload)
        ledger = AsyncMock(side_effect=[SafetyViolation("it has another"), [None], ["a proof"]])
        monkeypatch.setattr(till, "settle", ledger)
        for failure in (Invalid, Refusal):
            with pytest.raises(failure):
                await sell(held.encoded)
        assert (await sell(held.encoded)).proof == held


async def test_a_till_that_times_its_checks_out_sells_while_the_ledger_is_silent(
    network: Start,
) -> None:
    world, _ = await network(2, 2)
    known, held = Committees(world.pinned, b"".join(world.closings)), world.proof
    with socket.create_server(("127.0.0.1", 0)) as silent:
        options = Options(ledger_url=f"http://127.0.0.1:{silent.getsockname()[1]}")
        async with AsyncExitStack() as stack:
            stack.push_async_exit(till := Client(known, options))
            sell = partial(till.verify_payment, sender=None, payload=held.transaction.payload)
            for _ in range(30):
                with suppress(TimeoutError):
                    assert (await asyncio.wait_for(sell(held.encoded), 1)).proof == held
                    return
    pytest.fail("every check timed out")


async def test_a_confirmation_from_before_the_pinned_epoch_is_only_the_members_word() -> None:
    old = epoch_vector("preconfirmations", "of the first epoch")
    old = EPOCH_VERIFIERS["1"].preconfirmation(old)
    async with AsyncExitStack() as stack:
        later = EPOCH_VERIFIERS["3"].committee
        client = await client_of(stack, later, {"Member": confirms(old)})
        outcome = await client.submit(old.transaction)
    assert isinstance(outcome, Unknown) and outcome.last_refusal.code == "already_sequenced"


@pytest.mark.parametrize("is_retired", [False, True])
async def test_a_round_by_a_retired_key_does_not_stop_a_feed(is_retired: bool) -> None:
    closing = bytes.fromhex(TRUSTED["keys_1_to_2"]["closing_proofs"])
    trusted = Committees(EPOCH_VERIFIERS["keys_1"].committee, closing * is_retired)
    certified = EPOCH_VERIFIERS["keys_1"].certified_header(closing[5 : 5 + DATA])
    genuine = next(it for it in KEYS["final_rounds"] if it["name"].endswith("by the retired key"))
    # It settles an earlier height at this header's time.
    header = bytes.fromhex(genuine["hex"])[:-72] + certified.header.log_time_ms.to_bytes(8)
    thief = Ed25519PrivateKey.from_private_bytes(bytes([255] * 32))
    forged = header + thief.sign(tagged(b"round", tagged_hash(b"round", header)))
    items = {"final_round": forged}, {"certified_header": certified.encoded}
    member = streams("Follow", *(common_pb2.FollowResponse(**it) for it in items))
    async with AsyncExitStack() as stack, asyncio.timeout(60):
        client = await client_of(stack, trusted, {"Member": member})
        feed = await stack.enter_async_context(aclosing(client.follow_headers(3)))
        if is_retired:
            assert await anext(feed) == certified
        else:
            with pytest.raises(SafetyViolation):
                await anext(feed)
