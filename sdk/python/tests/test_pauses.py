"""A client whose link, or whose log, stands still for a while."""

import asyncio
import time
from contextlib import aclosing

import test_byzantine
from test_byzantine import LOG, PROOF, feeds, silent, submits

from larkspur import Refusal, SenderKey
from larkspur._copies import CopyBudget

connect, client_class = test_byzantine.connect, test_byzantine.client_class


async def test_a_feed_waits_while_the_log_stands_still(connect):
    log = {1: LOG[1]}
    client = await connect(*[feeds(log)] * 4, silence_s=0.2, deadline_s=0.5)
    asyncio.get_running_loop().call_later(30, log.update, {2: LOG[2]})
    async with aclosing(client.follow(2)) as feed:
        assert (await anext(feed)).header.height == 2


async def test_a_stream_whose_uplink_pauses_does_not_send_its_whole_backlog_again(connect):
    """To the client, a pause of its uplink looks like four silent members."""
    backlog, received = 1_000, []
    client = await connect(*[submits(received.append)] * 4)
    stream = client.stream(SenderKey.generate())
    outcomes = [await stream.send(stream.sign(b"")) for _ in range(backlog)]
    while not outcomes[0].done():
        assert len(received) <= 2 * backlog, "it fills a half-full link with its own copies"
        await asyncio.sleep(0.02)


async def test_a_call_that_is_lost_in_a_pause_does_not_release_a_streams_backlog(connect):
    client, asked = await connect(*[silent()] * 4, hedge_after_s=600, deadline_s=600), []
    for member in client._members.streams:
        member.send = asked.append
    stream = client.stream(SenderKey.generate())
    for _ in range(300):
        await stream.send(stream.sign(b""))
    asked[0].on_silence(asked[0])
    probes = asked[300:]
    for attempt in reversed(probes):
        attempt.answer(attempt, Refusal("unreachable", "the stream ended"))
    again = asked[364:]
    assert (len(probes), len(again)) == (64, 64)
    again[0].answer(again[0], PROOF)
    assert len(asked) == 300 + 64 + 300


async def test_submissions_whose_uplink_pauses_are_not_copied_to_every_member(connect):
    backlog, received = 1_000, []
    client = await connect(*[submits(received.append)] * 4, deadline_s=4)
    stream = client.stream(SenderKey.generate())
    await (await client.send_all([stream.sign(b"") for _ in range(backlog)]))
    assert len(received) < 2.1 * backlog


async def test_a_busy_stream_with_a_lifetime_of_a_second_holds_nothing_back(connect, monkeypatch):
    client, now_ms = await connect(*[submits(lambda _: None)] * 4), 1_000_000
    monkeypatch.setattr(time, "time_ns", lambda: now_ms * 1_000_000)
    stream = client.stream(SenderKey.generate(), lifetime_ms=1_000)
    previous = stream.sign(b"")
    for _ in range(300):
        now_ms += 7
        transaction = stream.sign(b"")
        assert transaction.after == previous.id and transaction.expiry_ms < now_ms + 1_600
        previous = transaction
    now_ms += 600
    assert stream.sign(b"").expiry_ms == now_ms + 1_000


def congested():
    """Two members of four are suspected at time 0, and the bucket is empty."""
    budget = CopyBudget()
    assert [budget.take([0, 1], 1, 0) for _ in range(17)] == [True] * 16 + [False]
    return budget


def test_congestion_does_not_keep_a_backlog_at_a_member_that_has_frozen():
    budget = congested()
    budget.on_confirmed(1, 1, 0.1)
    assert all(budget.take([0], 1, 0.3) for _ in range(1_000))


def test_one_slow_member_does_not_prolong_congestion():
    budget = congested()
    for second in range(1, 7):
        budget.on_confirmed(0, 1, second)
        assert all([budget.take([0], 1, second) for _ in range(1_000)]) == (second >= 5)
