"""The client against scripted servers, which replay the vectors and play Byzantine members."""

import asyncio
import gc
import re
import time
from contextlib import AsyncExitStack, aclosing, closing, suppress
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

import grpc
import pytest
from conftest import COMMITTEES, vector

import larkspur
from larkspur import (
    Client,
    Confirmed,
    Dead,
    Evidence,
    NotYetKnown,
    Options,
    Order,
    Preconfirmation,
    Refusal,
    Refused,
    Retry,
    SafetyViolation,
    SenderKey,
    Transaction,
    Unknown,
    Verifier,
    Wallet,
)
from larkspur._encoding import decode, encode_path
from larkspur._errors import RETRY_BY_CODE
from larkspur.v1 import common_pb2, ledger_pb2, member_pb2

COMMITTEE = COMMITTEES["of_4"]
VERIFIER = Verifier(COMMITTEE)
PROOF = VERIFIER.preconfirmation(vector("preconfirmations", "with its transaction"))
OTHER = VERIFIER.preconfirmation(vector("preconfirmations", "the only entry"))
TRANSACTION = PROOF.transaction
DOWN = {}


def submits(answer):
    async def submit(requests, context):
        number = 0
        async for request in requests:
            for _ in member_pb2.SubmitRequest.FromString(request).transactions:
                if response := answer(number):
                    yield response.SerializeToString()
                number += 1

    return {"Submit": grpc.stream_stream_rpc_method_handler(submit)}


def confirms(proof=PROOF, certified=None):
    slot = {"entry": proof.slot.entry, "path": encode_path(proof.slot.path)}
    header = certified or proof.certified.encoded
    return submits(
        lambda n: member_pb2.SubmitResponse(
            confirmed=[{"certified_header": header, "entries": [{"number": n, **slot}]}]
        )
    )


def refuses(code):
    return submits(
        lambda n: member_pb2.SubmitResponse(refused=[{"numbers": [n], "refusal": {"code": code}}])
    )


def silent():
    return submits(lambda _: None)


def repeats(response, hung_up):
    """Answers the first request with `response`, over and over, until the client hangs up."""

    async def submit(requests, context):
        context.add_done_callback(lambda _: hung_up.set())
        await anext(aiter(requests))
        while True:
            yield response.SerializeToString()

    return {"Submit": grpc.stream_stream_rpc_method_handler(submit)}


def ends_without_a_message(method):
    async def call(request, context):
        return
        yield

    return {method: grpc.unary_stream_rpc_method_handler(call)}


def looks_up(answer):
    async def lookup(request, context):
        if isinstance(answer, str):
            await context.abort(grpc.StatusCode.NOT_FOUND, "", (("larkspur-code", answer),))
        return answer.SerializeToString()

    return {"Lookup": grpc.unary_unary_rpc_method_handler(lookup)}


def finds(proof):
    return looks_up(member_pb2.LookupResponse(preconfirmation=proof.encoded))


async def pause(seconds):
    """In short steps, so that a stall of this process counts for as little as it does in a feed."""
    steps = max(round(seconds / 0.05), 1)
    for _ in range(steps):
        await asyncio.sleep(seconds / steps)


def feeds(by_height, every_s=0):
    async def follow(request, context):
        request = common_pb2.FollowRequest.FromString(request)
        start, field = request.height, "certified_header" if request.headers_only else "batch"
        if start < min(by_height):
            await context.abort(grpc.StatusCode.OUT_OF_RANGE, "", (("larkspur-code", "pruned"),))
        for height, data in by_height.items():
            if height >= start:
                await pause(every_s)
                yield common_pb2.FollowResponse(**{field: data}).SerializeToString()
        await asyncio.Future()

    return {"Follow": grpc.unary_stream_rpc_method_handler(follow)}


class BulkClient(Client):
    async def submit(self, transaction):
        [outcome] = await (await self.send_all([transaction]))
        return outcome


@pytest.fixture
def client_class():
    return Client


# Runs a test a second time, with `submit` going through `send_all`.
also_in_bulk = pytest.mark.parametrize("client_class", [Client, BulkClient])


@pytest.fixture
async def connect(client_class):
    """Makes a client that asks the four scripted members in order."""
    async with AsyncExitStack() as stack:

        async def serve(service, methods):
            if methods is DOWN:
                return "http://127.0.0.1:0"

            async def status(request, context):
                return b""

            methods = {"Status": grpc.unary_unary_rpc_method_handler(status)} | methods
            handler = grpc.method_handlers_generic_handler(f"larkspur.v1.{service}", methods)
            server = grpc.aio.server(handlers=[handler])
            port = server.add_insecure_port("127.0.0.1:0")
            await server.start()
            stack.push_async_callback(server.stop, None)
            return f"http://127.0.0.1:{port}"

        async def connect(*members, ledger=DOWN, **options):
            urls = {m: await serve("Member", methods) for m, methods in enumerate(members)}
            ledger_url = await serve("Ledger", ledger)
            options = Options(member_urls=urls, ledger_url=ledger_url, prefer=range(4), **options)
            return await stack.enter_async_context(client_class(COMMITTEE, options))

        yield connect


FORGED = PROOF.certified.encoded[:-48] + OTHER.certified.signature
ATTACKS = {
    "refuses for good": refuses("bad_signature"),
    "says expired": refuses("expired"),
    "says nothing": silent(),
    "confirms another transaction": confirms(OTHER),
    "forges a certificate": confirms(certified=FORGED),
    "is down": DOWN,
}


@pytest.mark.parametrize("attack", ATTACKS)
@also_in_bulk
async def test_one_byzantine_member_changes_nothing(connect, attack):
    client = await connect(ATTACKS[attack], refuses("overloaded"), refuses("stalled"), confirms())
    assert await client.submit(TRANSACTION) == Confirmed(TRANSACTION, PROOF)


@also_in_bulk
async def test_a_bad_signature_is_left_out_of_the_preconfirmation_of_its_id(connect):
    client = await connect(confirms(), DOWN, DOWN, DOWN)
    outcome = await client.submit(Transaction.decode(TRANSACTION.encoded[:-64] + bytes(64)))
    assert VERIFIER.preconfirmation(outcome.preconfirmation.encoded).position == PROOF.position


STALLED = {"code": "stalled"}
EMPTY_ANSWERS = {
    "nothing": {},
    "a refusal of nothing": {"refused": [{"refusal": STALLED}]},
    "a confirmation of nothing": {"confirmed": [{"certified_header": PROOF.certified.encoded}]},
    "one refusal again": {"refused": [{"numbers": [0], "refusal": STALLED}]},
    "a number never sent": {"refused": [{"numbers": [7], "refusal": STALLED}]},
}


@pytest.mark.parametrize("answer", EMPTY_ANSWERS)
@also_in_bulk
async def test_a_stream_of_answers_to_nothing_is_ended(connect, answer):
    hung_up = asyncio.Event()
    attack = repeats(member_pb2.SubmitResponse(**EMPTY_ANSWERS[answer]), hung_up)
    client = await connect(attack, *[confirms()] * 3)
    assert isinstance(await client.submit(TRANSACTION), Confirmed)
    await asyncio.wait_for(hung_up.wait(), 20)


@also_in_bulk
async def test_a_member_that_falls_silent_is_left_long_before_hedge_after(connect):
    client = await connect(silent(), confirms(), DOWN, DOWN, hedge_after_s=10, deadline_s=9)
    assert isinstance(await client.submit(TRANSACTION), Confirmed)


async def test_a_member_that_sends_heartbeats_is_waited_for(connect):
    async def beats_then_confirms(requests, context):
        if "larkspur-heartbeats" not in dict(context.invocation_metadata()):
            await asyncio.Future()
        for _ in range(30):
            await asyncio.sleep(0.1)
            yield b""
        async for response in confirms()["Submit"].stream_stream(requests, context):
            yield response

    asked = []
    slow = {"Submit": grpc.stream_stream_rpc_method_handler(beats_then_confirms)}
    client = await connect(slow, submits(asked.append), DOWN, DOWN, hedge_after_s=10, deadline_s=9)
    assert isinstance(await client.submit(TRANSACTION), Confirmed)
    assert not asked


async def test_a_bloated_answer_ends_the_stream(connect):
    refusal = STALLED | {"message": "a" * (4 << 20)}
    bloats = submits(
        lambda n: member_pb2.SubmitResponse(refused=[{"numbers": [n], "refusal": refusal}])
    )
    client = await connect(bloats, *[refuses("stalled")] * 3, deadline_s=3)
    assert isinstance(await client.submit(TRANSACTION), Unknown)


async def test_an_answer_with_many_certificates_does_not_hold_the_event_loop(connect):
    slot = {"entry": PROOF.slot.entry, "path": encode_path(PROOF.slot.path)}
    groups = [
        {"certified_header": PROOF.certified.encoded, "entries": [{"number": n, **slot}]}
        for n in range(100)
    ]
    at_once = submits(lambda n: member_pb2.SubmitResponse(confirmed=groups) if n == 99 else None)
    client = await connect(at_once, DOWN, DOWN, DOWN, hedge_after_s=60)
    outcomes = [await client.send(TRANSACTION) for _ in groups]
    assert isinstance(await outcomes[0], Confirmed)
    assert not outcomes[-1].done()


async def test_a_late_answer_to_a_withdrawn_transaction_leaves_the_stream_open(connect):
    taken = asyncio.Event()

    def answer(number):
        taken.set()
        refused = [{"numbers": [0, 1], "refusal": {"code": "oversized"}}]
        return member_pb2.SubmitResponse(refused=refused) if number == 1 else None

    client = await connect(submits(answer), refuses("oversized"), DOWN, DOWN, hedge_after_s=60)
    first = await client.send(TRANSACTION)
    await taken.wait()
    first.cancel()
    assert isinstance(await client.submit(TRANSACTION), Refused)


async def test_nothing_is_sent_once_it_is_refused(connect):
    client = await connect(*[silent()] * 4, hedge_after_s=0.01)
    outcome, streams = await client.send(TRANSACTION), client._members.streams
    while not all(stream._sent for stream in streams):
        await asyncio.sleep(0.01)

    def refuse(member, code):
        streams[member]._refused(member_pb2.Refused(numbers=[0], refusal={"code": code}))

    # Member 0 is due to be asked again when the last refusals come, in one turn of the loop.
    refuse(0, "overloaded")
    time.sleep(0.2)
    for member in (1, 2, 3):
        refuse(member, "expired")
    assert isinstance(outcome.result(), Refused)

    await client.send(TRANSACTION)
    while not streams[0]._sent:
        await asyncio.sleep(0.01)
    assert list(streams[0]._sent) == [1], "member 0 was sent something in between"


@also_in_bulk
async def test_a_fault_of_the_bytes_is_believed_from_f_plus_one(connect):
    client = await connect(silent(), refuses("oversized"), refuses("oversized"), silent())
    outcome = await client.submit(TRANSACTION)
    assert isinstance(outcome, Refused)
    assert (outcome.refusal.code, outcome.refusal.retry) == ("oversized", Retry.NEVER)


async def test_a_position_without_a_proof_is_never_reported_as_a_refusal(connect):
    client = await connect(*[refuses("already_sequenced")] * 4)
    outcome = await client.submit(TRANSACTION)
    assert isinstance(outcome, Unknown)
    assert outcome.last_refusal.code == "already_sequenced"


@pytest.mark.parametrize("name", ["after its expiry", "forced, and dated in the year 2200"])
async def test_a_stream_accepts_no_preconfirmation_with_an_impossible_time(connect, name):
    false = decode(vector("preconfirmations", name), Preconfirmation.read)
    client = await connect(*[confirms(false)] * 4, deadline_s=1)
    assert isinstance(await client.submit(false.transaction), Unknown)


@pytest.mark.parametrize("first", [DOWN, refuses("bad_signature")])
@also_in_bulk
async def test_overload_everywhere_is_a_refusal_worth_retrying(connect, first):
    client = await connect(first, *[refuses("overloaded")] * 3)
    outcome = await client.submit(TRANSACTION)
    assert isinstance(outcome, Refused)
    assert (outcome.refusal.code, outcome.refusal.retry) == ("overloaded", Retry.ELSEWHERE)


@pytest.mark.parametrize("code", ["overloaded", "expired"])
@pytest.mark.parametrize("taker", [silent(), refuses("shutting_down"), refuses("pending")])
@also_in_bulk
async def test_it_is_unknown_while_one_member_may_have_it(connect, taker, code):
    client = await connect(taker, *[refuses(code)] * 3, deadline_s=2)
    assert isinstance(await client.submit(TRANSACTION), Unknown)


async def test_members_that_do_not_answer_a_health_check_are_passed_over(connect):
    health_checks = asyncio.Semaphore(0)

    async def hang(request, context):
        health_checks.release()
        await asyncio.Future()

    frozen = silent() | {"Status": grpc.unary_unary_rpc_method_handler(hang)}
    client = await connect(frozen, *[confirms()] * 3, hedge_after_s=60)
    for _ in range(2):  # The second health check shows that the first has given up.
        await health_checks.acquire()
    assert isinstance(await client.submit(TRANSACTION), Confirmed)


async def test_a_status_without_a_message_does_not_end_the_health_checks(connect):
    health_checks = asyncio.Semaphore(0)

    async def fail(request, context):
        health_checks.release()
        await context.abort(grpc.StatusCode.UNAVAILABLE)

    failing = {"Status": grpc.unary_unary_rpc_method_handler(fail)}
    await connect(ends_without_a_message("Status"), failing, DOWN, DOWN)
    for _ in range(2):
        await asyncio.wait_for(health_checks.acquire(), 20)


async def test_the_token_is_sent_and_then_renewed_within_the_stream(connect):
    seen, token = [], "first"

    async def submit(requests, context):
        seen.append(dict(context.invocation_metadata())["authorization"])
        async for response in confirms()["Submit"].stream_stream(noted(requests), context):
            yield response

    async def noted(requests):
        async for request in requests:
            seen.append(member_pb2.SubmitRequest.FromString(request).token)
            yield request

    async def current_token(url):
        return token.strip()

    member = {"Submit": grpc.stream_stream_rpc_method_handler(submit)}
    client = await connect(member, DOWN, DOWN, DOWN, token=current_token, hedge_after_s=60)
    await client.submit(TRANSACTION)
    # With None the function raises, and the stream keeps the token that it has.
    for token in ("second", "second", None):  # noqa: B007
        assert isinstance(await client.submit(TRANSACTION), Confirmed)
    assert seen == ["Bearer first", "", "second", "", ""]


async def test_a_token_function_that_fails_leaves_no_stream_anonymous(connect):
    """A member ties a stream to its first client, and would refuse the token for ever."""
    opened_with, token = [], ""

    async def submit(requests, context):
        opened_with.append(dict(context.invocation_metadata()).get("authorization"))
        async for response in confirms()["Submit"].stream_stream(until_third(requests), context):
            yield response

    async def until_third(requests):
        async for request in requests:
            if token is None and len(opened_with) == 2:
                return
            yield request

    member = {"Submit": grpc.stream_stream_rpc_method_handler(submit)}
    client = await connect(
        member, DOWN, DOWN, DOWN, token=lambda url: token.strip(), hedge_after_s=60
    )
    # With None the function raises, and the member ends the second stream.
    for token in ("", "first", None):  # noqa: B007
        assert isinstance(await client.submit(TRANSACTION), Confirmed)
    assert opened_with == [None, "Bearer first", "Bearer first"]


async def test_a_member_is_not_called_while_no_token_can_be_had_for_it(connect):
    calls = []

    def token(url):
        calls.append(url)
        return "good" if len(calls) > 4 else calls[5]

    async def submit(requests, context):
        calls.append(dict(context.invocation_metadata()).get("authorization"))
        async for response in confirms()["Submit"].stream_stream(requests, context):
            yield response

    member = {"Submit": grpc.stream_stream_rpc_method_handler(submit)}
    client = await connect(*[member] * 4, token=token, hedge_after_s=60)
    assert isinstance(await client.submit(TRANSACTION), Confirmed)
    assert None not in calls


async def test_a_loop_of_sends_lets_the_event_loop_run(connect):
    client = await connect(*[confirms()] * 4, max_in_flight=1_000_000)
    first = await client.send(TRANSACTION)
    for _ in range(500_000):
        await client.send(TRANSACTION)
        if first.done():
            return
    pytest.fail("nothing was confirmed while the loop ran")


async def test_a_bulk_keeps_its_order_whichever_member_confirms_each(connect):
    confirm = {"entry": PROOF.slot.entry, "path": encode_path(PROOF.slot.path), "number": 0}
    answers = {
        0: {"confirmed": [{"certified_header": PROOF.certified.encoded, "entries": [confirm]}]},
        1: {"refused": [{"numbers": [1], "refusal": {"code": "oversized"}}]},
    }
    first = submits(lambda n: member_pb2.SubmitResponse(**answers[n]) if n in answers else None)
    client = await connect(first, *[refuses("oversized")] * 3)
    outcomes = await (await client.send_all([TRANSACTION] * 3))
    assert list(map(type, outcomes)) == [Confirmed, Refused, Refused]
    assert await (await client.send_all([])) == []


async def test_cancelling_a_bulk_withdraws_it_and_makes_room(connect):
    client = await connect(*[silent()] * 4, max_in_flight=2, hedge_after_s=0.01)
    first, streams = await client.send_all([TRANSACTION] * 2), client._members.streams
    second = asyncio.create_task(client.send_all([]))
    third = asyncio.create_task(client.send(TRANSACTION))
    while not all(len(stream._sent) == 2 for stream in streams):
        await asyncio.sleep(0.01)
    assert second.done() and not third.done()
    first.cancel()
    (await third).cancel()
    while any(stream._sent or stream._queued for stream in streams):
        await asyncio.sleep(0.01)


async def test_a_sender_that_held_the_event_loop_gives_it_turns_to_read_answers(connect):
    client, turns = await connect(*[silent()] * 4), []

    def count_turns():
        turns.append(asyncio.get_running_loop().call_soon(count_turns))

    await client.send_all([TRANSACTION])
    time.sleep(0.02)
    count_turns()
    await client.send_all([TRANSACTION])
    turns[-1].cancel()
    assert len(turns) >= 10


async def test_sending_waits_for_room_and_cancelling_makes_some(connect):
    client = await connect(*[silent()] * 4, max_in_flight=1)
    first = await client.send(TRANSACTION)
    second = asyncio.create_task(client.send(TRANSACTION))
    assert not (await asyncio.wait([second], timeout=0.1))[0]
    first.cancel()
    await second


@pytest.mark.parametrize(
    "attack", [looks_up("not_found"), finds(OTHER), ends_without_a_message("Lookup")]
)
async def test_a_look_up_gets_past_a_byzantine_member(connect, attack):
    client = await connect(attack, DOWN, DOWN, finds(PROOF))
    assert await client.lookup(PROOF.id) == PROOF
    assert await client.lookup(PROOF.position) == PROOF


async def test_one_member_cannot_leave_the_transaction_out_of_a_look_up(connect):
    client = await connect(finds(replace(PROOF, transaction=None)), DOWN, DOWN, finds(PROOF))
    assert (await client.lookup(PROOF.id)).transaction == TRANSACTION


async def test_one_not_found_is_no_answer(connect):
    client = await connect(looks_up("not_found"), DOWN, DOWN, DOWN)
    with pytest.raises(Refusal, match="unreachable"):
        await client.lookup(PROOF.id)


async def test_one_member_cannot_make_a_look_up_fail_for_good(connect):
    client = await connect(looks_up("malformed"), looks_up("stalled"), looks_up("not_found"), DOWN)
    with pytest.raises(Refusal) as caught:
        await client.lookup(PROOF.id)
    assert caught.value.retry != Retry.NEVER


async def test_f_plus_one_members_can_make_a_look_up_fail_for_good(connect):
    client = await connect(DOWN, *[looks_up("malformed")] * 3)
    with pytest.raises(Refusal, match="malformed"):
        await client.lookup(b"short")


LOG = {
    h: vector("batches", name) for h, name in enumerate(["five entries", "empty", "vouched for"], 1)
}


@pytest.mark.parametrize(
    "served",
    [
        {1: LOG[1], 3: LOG[3]},
        {1: LOG[1], 2: LOG[1]},
        {1: LOG[2]},
        {1: LOG[1]},
        {1: vector("batches", "reordered")},
        {3: LOG[3]},
    ],
    ids=["a gap", "a repeat", "a late start", "silence", "bad data", "pruned"],
)
async def test_the_feed_moves_on_to_a_member_that_serves_it_whole(connect, served):
    client = await connect(feeds(served), feeds(LOG), DOWN, DOWN, silence_s=1)
    async with aclosing(client.follow(1)) as feed:
        assert [await anext(feed) for _ in LOG] == list(map(VERIFIER.batch, LOG.values()))


async def test_a_member_cannot_hold_the_feed_by_repeating_a_round(connect):
    async def repeat(request, context):
        message = common_pb2.FollowResponse(final_round=vector("final_rounds", "the first"))
        while True:
            yield message.SerializeToString()

    attack = {"Follow": grpc.unary_stream_rpc_method_handler(repeat)}
    client = await connect(attack, feeds(LOG), DOWN, DOWN, silence_s=1)
    async with aclosing(client.follow(1)) as feed:
        assert await anext(feed) == VERIFIER.batch(LOG[1])


async def test_a_member_cannot_hold_the_feed_by_dripping_batches(connect):
    asked = asyncio.Event()

    async def note(request, context):
        asked.set()

    # The batches are 20 ms of log time apart.
    next_member = {"Follow": grpc.unary_stream_rpc_method_handler(note)}
    client = await connect(feeds(LOG, every_s=1.2), next_member, feeds(LOG), DOWN, silence_s=2)
    async with aclosing(client.follow(1)) as feed:
        assert [await anext(feed) for _ in LOG] == list(map(VERIFIER.batch, LOG.values()))
    assert asked.is_set()


async def test_a_batch_that_no_member_can_send_in_time_still_comes(connect):
    """As when it is large, and the slow link is our own."""
    client = await connect(*[feeds(LOG, every_s=0.7)] * 4, silence_s=0.4)
    async with aclosing(client.follow(1)) as feed:
        assert [await anext(feed) for _ in LOG] == list(map(VERIFIER.batch, LOG.values()))


def shows(header):
    return answers("Status", member_pb2.MemberStatus(certified_header=header))


NEWEST = VERIFIER.batch(LOG[3]).certified


@pytest.mark.parametrize("is_certified", [True, False])
async def test_a_member_is_left_only_when_another_proves_that_it_is_ahead(connect, is_certified):
    asked = asyncio.Event()

    async def note(request, context):
        asked.set()

    claim = NEWEST.encoded if is_certified else NEWEST.encoded[:-48] + OTHER.certified.signature
    next_member = {"Follow": grpc.unary_stream_rpc_method_handler(note)} | shows(claim)
    replays = feeds(LOG, every_s=2) | shows(claim)
    client = await connect(replays, next_member, feeds(LOG), DOWN, silence_s=7)
    async with aclosing(client.follow(1)) as feed:
        assert [await anext(feed) for _ in LOG] == list(map(VERIFIER.batch, LOG.values()))
    assert asked.is_set() == is_certified


async def test_a_silent_member_is_left_once_another_proves_to_be_ahead_whatever_the_limit(connect):
    stops, ahead = feeds({1: LOG[1]}), feeds(LOG) | shows(NEWEST.encoded)
    client = await connect(stops, stops, stops, ahead, silence_s=3600)
    async with aclosing(client.follow(1)) as feed, asyncio.timeout(60):
        assert [await anext(feed) for _ in LOG] == list(map(VERIFIER.batch, LOG.values()))


@pytest.mark.parametrize("size", [1, 16 << 10])
async def test_a_member_cannot_hold_the_feed_with_parts_without_end(connect, size):
    async def follow(request, context):
        while True:
            yield common_pb2.FollowResponse(batch_part=bytes(size)).SerializeToString()

    attack = {"Follow": grpc.unary_stream_rpc_method_handler(follow)}
    client = await connect(attack, feeds(LOG), DOWN, DOWN, silence_s=3600)
    async with aclosing(client.follow(1)) as feed, asyncio.timeout(60):
        assert await anext(feed) == VERIFIER.batch(LOG[1])


async def test_a_member_cannot_start_a_feed_of_the_newest_at_an_old_batch(connect, monkeypatch):
    starts_old = feeds({0: LOG[1]}) | shows(VERIFIER.batch(LOG[1]).certified.encoded)
    client = await connect(starts_old, feeds(LOG) | shows(NEWEST.encoded), DOWN, DOWN, silence_s=1)
    async with aclosing(client.follow()) as feed:
        assert (await anext(feed)).certified == NEWEST

    # With the clock stopped at 0, only the certified header tells the time.
    log_time_ms = NEWEST.header.log_time_ms
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: 0)
        assert client.staleness_s(log_time_ms - 7_000) == 7
        patch.setattr(time, "time", lambda: log_time_ms / 1000 + 9)
        assert client.staleness_s(log_time_ms) == pytest.approx(9, abs=0.01)


async def test_a_feed_that_all_have_pruned_says_so(connect):
    client = await connect(DOWN, *[feeds({3: LOG[3]})] * 3)
    with pytest.raises(Refusal, match="pruned"):
        await anext(client.follow(1))


async def test_a_fork_in_the_feed_yields_evidence(connect):
    fork = decode(vector("evidence", "another parent"), Evidence.read)
    low, high = sorted((fork.first.certified, fork.second.certified), key=lambda c: c.header.height)
    client = await connect(*[feeds({high.header.height: high.encoded})] * 4)
    with pytest.raises(SafetyViolation) as caught:
        await anext(client.follow_headers(low))
    assert len(VERIFIER.evidence(caught.value.files[0]).culprits) > COMMITTEE.max_faulty


def answers(method, response):
    async def call(request, context):
        return response.SerializeToString()

    return {method: grpc.unary_unary_rpc_method_handler(call)}


@pytest.mark.parametrize("name", ["the largest round", "forced, and long expired"])
async def test_a_false_preconfirmation_ends_in_evidence(connect, name):
    status = ledger_pb2.LedgerStatus(final_round=vector("final_rounds", "the first"))
    settled = VERIFIER.batch(vector("batches", "vouched for")).certified
    ledger = answers("Status", status) | looks_up("not_found") | feeds({3: settled.encoded})
    client = await connect(*[DOWN] * 4, ledger=ledger)
    held = VERIFIER.preconfirmation(vector("preconfirmations", name))
    with pytest.raises(SafetyViolation) as caught:
        await asyncio.wait_for(client.wait_settled(held), 30)
    assert len(VERIFIER.evidence(caught.value.files[0]).culprits) > COMMITTEE.max_faulty


async def test_settling_in_bulk_refutes_a_height_that_the_ledger_has_not_reached(connect):
    settled = VERIFIER.batch(vector("batches", "vouched for")).certified
    unsettled = {"Settle": looks_up("not_found")["Lookup"]}
    ledger = has_closed("the first") | unsettled | feeds({3: settled.encoded})
    client = await connect(*[DOWN] * 4, ledger=ledger)
    held = VERIFIER.preconfirmation(vector("preconfirmations", "the largest round"))
    with pytest.raises(SafetyViolation):
        await client.settle([held])


EARLY = VERIFIER.preconfirmation(vector("preconfirmations", "early"))


@also_in_bulk
async def test_a_client_that_asks_for_a_final_certificate_never_takes_an_early_one(connect):
    asked = []

    async def hasty(requests, context):
        async def noted():
            async for request in requests:
                asked.append(member_pb2.SubmitRequest.FromString(request).certificate)
                yield request

        async for response in confirms(EARLY)["Submit"].stream_stream(noted(), context):
            yield response

    members = [{"Submit": grpc.stream_stream_rpc_method_handler(hasty)}, confirms(), DOWN, DOWN]
    for kind, proof in [("early", EARLY), ("final", PROOF)]:
        client = await connect(*members, certificate=kind, hedge_after_s=10)
        assert await client.submit(TRANSACTION) == Confirmed(TRANSACTION, proof)
    assert asked == [member_pb2.CERTIFICATE_KIND_EARLY, member_pb2.CERTIFICATE_KIND_FINAL]


async def test_an_upgrade_takes_only_a_final_certificate(connect):
    client = await connect(finds(EARLY), looks_up("not_found"), finds(PROOF), DOWN)
    assert await asyncio.wait_for(client.upgrade(EARLY), 30) == PROOF


@pytest.mark.parametrize("method", [Client.wait_settled, Client.upgrade])
async def test_a_false_early_certificate_names_those_who_denied_it_in_a_tc(connect, method):
    async def follow(request, context):
        request = common_pb2.FollowRequest.FromString(request)
        batch = vector("batches", f"the rival chain at {request.height}")
        header = {"certified_header": VERIFIER.batch(batch).certified.encoded}
        item = header if request.headers_only else {"batch": batch}
        yield common_pb2.FollowResponse(**item).SerializeToString()

    status = ledger_pb2.LedgerStatus(final_round=vector("final_rounds", "settles the rival chain"))
    ledger = answers("Status", status) | looks_up("not_found")
    ledger["Follow"] = grpc.unary_stream_rpc_method_handler(follow)
    client = await connect(*[looks_up("pruned")] * 4, ledger=ledger)
    held = VERIFIER.preconfirmation(vector("preconfirmations", "early, and off the rival chain"))
    with pytest.raises(SafetyViolation) as caught:
        await asyncio.wait_for(method(client, held), 30)
    assert VERIFIER.evidence(caught.value.files[0]).culprits == (0, 2)


@pytest.mark.parametrize("sent_after", [0, 1, 3])
async def test_a_round_that_settles_another_log_is_raised(connect, sent_after):
    async def follow(request, context):
        items = [{"batch": vector("batches", n)} for n in ("five entries", "empty", "vouched for")]
        forked = vector("final_rounds", "of a log that forks at height 1")
        items.insert(sent_after, {"final_round": forked})
        for item in items:
            yield common_pb2.FollowResponse(**item).SerializeToString()

    member = {"Follow": grpc.unary_stream_rpc_method_handler(follow)}
    client = await connect(member, *[DOWN] * 3, deadline_s=1)
    with pytest.raises(SafetyViolation, match="settles another log"):
        _ = [batch async for batch in client.follow(1)]


FORKED = "of a log that forks at height 1"


@pytest.fixture
def asks_the_ledger_often(monkeypatch):
    monkeypatch.setattr("larkspur._feed._LEDGER_EVERY_S", 0.05)


def has_closed(name):
    return answers("Status", ledger_pb2.LedgerStatus(final_round=vector("final_rounds", name)))


def mismatches():
    """Serves its log and no round, as a member does whose log the ledger has rejected."""

    async def follow(request, context):
        request = common_pb2.FollowRequest.FromString(request)
        for batch in list(LOG.values())[request.height - 1 :]:
            header = {"certified_header": VERIFIER.batch(batch).certified.encoded}
            item = header if request.headers_only else {"batch": batch}
            yield common_pb2.FollowResponse(**item).SerializeToString()
        await context.abort(grpc.StatusCode.ABORTED, "", (("larkspur-code", "ledger_mismatch"),))

    return {"Follow": grpc.unary_stream_rpc_method_handler(follow)}


@pytest.mark.parametrize("start", [1, 3, NEWEST], ids=["before it", "after it", "at a bookmark"])
@pytest.mark.usefixtures("asks_the_ledger_often")
async def test_a_round_that_the_members_keep_back_is_raised(connect, start):
    client = await connect(DOWN, *[mismatches()] * 3, ledger=has_closed(FORKED), deadline_s=100)
    with pytest.raises(SafetyViolation, match="settles another log"):
        _ = [batch async for batch in client.follow(start)]


@pytest.mark.parametrize("name", ["the first", "the second", "another signer"])
@pytest.mark.usefixtures("asks_the_ledger_often")
async def test_a_round_that_agrees_or_is_forged_ends_no_feed(connect, name, caplog):
    client = await connect(*[mismatches()] * 4, ledger=has_closed(name), deadline_s=1)
    await read_until_it_warns(client.follow(NEWEST), caplog)


async def read_until_it_warns(feed, caplog):
    async def read():
        return [batch async for batch in feed]

    reading = asyncio.create_task(read())
    while "no source has the next batch" not in caplog.text:
        await asyncio.wait([reading], timeout=0.01)
        assert not reading.done(), reading.result()
    reading.cancel()
    await asyncio.wait([reading])


@pytest.mark.usefixtures("asks_the_ledger_often")
async def test_a_header_without_a_certificate_is_not_held_against_the_ledger(connect):
    forged = VERIFIER.batch(LOG[2]).certified.encoded[:-48] + OTHER.certified.signature
    client = await connect(*[feeds({2: forged})] * 4, ledger=has_closed(FORKED), silence_s=0.3)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(client.follow_headers(NEWEST)), 1)


async def test_a_feed_goes_on_after_waits_for_it_have_timed_out(connect):
    client, batches = await connect(*[feeds(LOG, every_s=0.1)] * 4), []
    async with aclosing(client.follow(1)) as feed, asyncio.timeout(60):
        while len(batches) < len(LOG):
            with suppress(TimeoutError):
                async with asyncio.timeout(0.01):
                    batches.append(await anext(feed))
    assert batches == list(map(VERIFIER.batch, LOG.values()))


@pytest.mark.usefixtures("asks_the_ledger_often")
async def test_a_feed_does_not_wait_for_the_ledger(connect):
    async def hang(request, context):
        await asyncio.Future()

    frozen = {"Status": grpc.unary_unary_rpc_method_handler(hang)}
    client = await connect(*[feeds(LOG, every_s=0.1)] * 4, ledger=frozen, deadline_s=1000)
    async with aclosing(client.follow(1)) as feed:
        assert [await anext(feed) for _ in LOG] == list(map(VERIFIER.batch, LOG.values()))


@pytest.mark.usefixtures("asks_the_ledger_often")
async def test_a_feed_closes_the_connection_on_which_it_polled_the_ledger(connect, request):
    # A program that makes little garbage may not collect for minutes.
    gc.disable()
    request.addfinalizer(gc.enable)
    options = (await connect(*[feeds(LOG)] * 4, ledger={})).options
    closed = asyncio.Semaphore(0)

    async def pipe(reader, writer):
        with closing(writer), suppress(OSError):
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def relay(reader, writer):
        far = await asyncio.open_connection("127.0.0.1", urlsplit(options.ledger_url).port)
        await asyncio.gather(pipe(reader, far[1]), pipe(far[0], writer))
        closed.release()

    with closing(await asyncio.start_server(relay, "127.0.0.1")) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        client = Client(COMMITTEE, replace(options, ledger_url=url))
        async with client, aclosing(client.follow(1)) as feed, asyncio.timeout(30):
            await anext(feed)
            for _ in range(3):
                await closed.acquire()


async def test_a_feed_warns_of_its_only_source_at_the_deadline(connect, caplog):
    asked = []

    async def follow(request, context):
        if "no source has the next batch" not in caplog.text:
            asked.append(request)
        await asyncio.Future()
        yield

    source = {"Follow": grpc.unary_stream_rpc_method_handler(follow)}
    url = (await connect(source, DOWN, DOWN, DOWN)).options.member_urls[0]
    options = Options(member_urls=dict.fromkeys(range(4), url), silence_s=0.3, deadline_s=0.2)
    async with Client(COMMITTEE, options) as client:
        await read_until_it_warns(client.follow(1), caplog)
    assert len(asked) <= 1


async def test_a_feed_does_not_leave_its_only_source_for_being_ahead_of_itself(
    connect, monkeypatch
):
    monkeypatch.setattr("larkspur._failover._TRIAL_SHARE", 0.0001)
    asked = []

    async def follow(request, context):
        asked.append(request)
        await asyncio.sleep(0.5)
        async for response in feeds(LOG)["Follow"].unary_stream(request, context):
            yield response

    source = {"Follow": grpc.unary_stream_rpc_method_handler(follow)}
    url = (await connect(source, DOWN, DOWN, DOWN)).options.member_urls[0]
    options = Options(member_urls=dict.fromkeys(range(4), url), silence_s=1000)
    async with Client(COMMITTEE, options) as client, aclosing(client.follow(1)) as feed:
        client._newest.height = NEWEST.header.height
        assert await anext(feed) == VERIFIER.batch(LOG[1])
    assert len(asked) == 1


async def test_a_transaction_is_dead_only_by_a_proof_that_verifies_and_is_about_it(connect):
    async def fate(name, transaction):
        absence = ledger_pb2.AbsenceResponse(proof=vector("absence_proofs", name))
        late = VERIFIER.absence_proof(vector("absence_proofs", dead)).round.encoded
        ledger = looks_up("not_found") | answers("ProveAbsence", absence)
        ledger |= answers("Status", ledger_pb2.LedgerStatus(final_round=late))
        return await (await connect(*[refuses("expired")] * 4, ledger=ledger)).fate(transaction)

    dead, silent = "the round and log time at the expiry", "ledger-only, with the committee silent"
    lost = VERIFIER.absence_proof(vector("absence_proofs", dead)).transaction
    ledger_only = VERIFIER.absence_proof(vector("absence_proofs", silent)).transaction
    assert isinstance(await fate(dead, lost), Dead)
    assert isinstance(await fate(silent, ledger_only), Dead)
    for name in ("it can still be forced", "it can still be sequenced"):
        assert await fate(name, lost) == NotYetKnown()
    for name, asked in ((dead, ledger_only), ("another signer", lost)):
        with pytest.raises(Refusal):
            await fate(name, asked)
    with pytest.raises(TypeError):
        await fate(dead, lost.id)
    damaged = Transaction.decode(vector("absence_proofs", "of a damaged transaction")[-126:])
    foreign = replace(lost, network=b"another1")
    for asked, code in ((damaged, "bad_signature"), (foreign, "wrong_network")):
        with pytest.raises(Refusal) as caught:
            await fate("of a damaged transaction", asked)
        assert caught.value.code == code


@pytest.mark.parametrize("code", ["bad_signature", "out_of_order", "overloaded", "pending", None])
async def test_one_member_cannot_break_a_stream(connect, code):
    client = await connect(refuses(code) if code else silent(), confirms(), DOWN, DOWN)
    stream = client.stream(SenderKey.generate())
    assert isinstance(await (await stream.send(TRANSACTION)), Confirmed)


async def test_a_stream_outlasts_refusals_until_its_deadline(connect):
    members = [refuses("overloaded") for _ in range(4)]
    client = await connect(*members, refuse_after_s=0, deadline_s=1, hedge_after_s=30)
    start = asyncio.get_running_loop().time()
    outcome = await (await client.stream(SenderKey.generate()).send(TRANSACTION))
    assert asyncio.get_running_loop().time() - start >= 1
    assert (
        outcome.refusal if isinstance(outcome, Refused) else outcome.last_refusal
    ).code == "overloaded"


async def test_a_stream_is_not_slowed_by_the_refusal_of_a_copy_that_it_has_left_behind(connect):
    client = await connect(*[silent() for _ in range(4)], hedge_after_s=30)
    asked = asyncio.Queue()
    for member in range(4):
        client._members.streams[member].send = asked.put_nowait

    async def next_asked():
        return [await asked.get(), *(asked.get_nowait() for _ in range(asked.qsize()))]

    stream = client.stream(SenderKey.generate())
    for _ in range(300):
        await stream.send(stream.sign(b""))
    first = window = await next_asked()
    # Every member refuses the head in turn, so the first is then offered a smaller window.
    while window is first or window[0].member != first[0].member:
        window[0].answer(window[0], Refusal("overloaded", ""))
        window = await next_asked()
    first[-1].answer(first[-1], Refusal("out_of_order", ""))
    for attempt in window:
        attempt.answer(attempt, PROOF)
    assert len(window) == 64 and len(await next_asked()) > 64


@pytest.mark.parametrize("liar", [refuses("internal"), silent()])
async def test_one_member_cannot_hide_that_a_token_is_refused(connect, liar):
    client = await connect(liar, *[refuses("token_expired")] * 3, deadline_s=600)
    wallet = Wallet(client, key := SenderKey.generate())
    order = Order(COMMITTEE.network, key.public, "k", 10**13, b"5")
    async with asyncio.timeout(30):
        outcomes = [await client.submit(TRANSACTION), await wallet.pay(order)]
    assert all(
        isinstance(it, Unknown) and it.last_refusal.code == "token_expired" for it in outcomes
    )


def own_texts():
    """The fixed part of each refusal that the package makes itself."""
    sources = "".join(it.read_text() for it in Path(larkspur.__file__).parent.glob("*.py"))
    texts = set(re.findall(r'Refusal\(\s*"\w+",\s*f?"([^"{]+)', sources))
    assert len(texts) > 10
    return sorted(texts)


@pytest.mark.parametrize("code", RETRY_BY_CODE)
async def test_a_member_that_uses_the_clients_own_words_changes_nothing(connect, code):
    async def fail(_, context):
        lies.append(text)
        await context.abort(grpc.StatusCode.UNKNOWN, text, (("larkspur-code", code),))
        yield

    def refuse(number):
        lies.append(text)
        refusal = {"code": code, "message": text}
        return member_pb2.SubmitResponse(refused=[{"numbers": [number], "refusal": refusal}])

    honest, lies = confirms() | feeds({1: vector("batches", "five entries")}), []
    follow = {"Follow": grpc.unary_stream_rpc_method_handler(fail)}
    for submit in (submits(refuse), {"Submit": grpc.stream_stream_rpc_method_handler(fail)}):
        options = (await connect(follow | submit, honest, honest, honest, ledger={})).options
        for text in own_texts():
            async with Client(COMMITTEE, options) as client:
                assert await client.submit(TRANSACTION) == Confirmed(TRANSACTION, PROOF), text
    for text in own_texts():
        async with Client(COMMITTEE, options) as client, aclosing(client.follow(1)) as feed:
            assert (await asyncio.wait_for(anext(feed), 60)).header.height == 1, text
    assert lies


@also_in_bulk
async def test_a_call_that_has_fallen_silent_is_replaced(connect, monkeypatch):
    monkeypatch.setattr("larkspur._stream._LOST_AFTER_S", 1, raising=False)

    def loses_its_first_call():
        calls = iter([silent()])

        async def submit(requests, context):
            async for response in next(calls, confirms())["Submit"].stream_stream(
                requests, context
            ):
                yield response

        return {"Submit": grpc.stream_stream_rpc_method_handler(submit)}

    client = await connect(*(loses_its_first_call() for _ in range(4)), ledger={})
    assert isinstance(await client.submit(TRANSACTION), Confirmed)
