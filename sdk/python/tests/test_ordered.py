"""Streams, against a real committee."""

import asyncio
import os
import signal
from dataclasses import replace

import pytest
from conftest import needs_founders

from larkspur import Client, Confirmed, Options, Refused, SenderKey, Transaction, Unknown

KEY = SenderKey.generate()


def positions(outcomes):
    assert all(isinstance(outcome, Confirmed) for outcome in outcomes), outcomes[-1]
    return [outcome.preconfirmation.position for outcome in outcomes]


def code(outcome):
    assert isinstance(outcome, Refused), outcome
    return outcome.refusal.code


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
@needs_founders
async def test_thousands_in_flight_keep_their_order_when_their_member_fails(own_dev, fault):
    options = Options(prefer=[0], hedge_after_s=5)
    async with Client(own_dev.committee, options) as client:
        stream = client.stream(KEY)
        signed = [stream.sign(b"order") for _ in range(9000)]
        first = await stream.send(signed[0])
        await first
        futures = [await stream.send(transaction) for transaction in signed[1:3000]]
        os.kill(own_dev.pids[0], fault)
        futures += [await stream.send(transaction) for transaction in signed[3000:]]
        found = positions(await asyncio.gather(first, *futures))
        assert found == sorted(set(found))
        assert 0 in stream._ask_again_at, "it never had to leave the member"


async def test_what_names_no_predecessor_waits_its_turn(dev):
    async with Client(dev.committee) as client:
        stream = client.stream(KEY)
        largest = bytes((await client.refresh_committees()).newest.parameters.max_payload_bytes)
        signed = [stream.sign(b"a"), stream.sign(largest), stream.sign(b"c")]
        assert [transaction.after for transaction in signed] == [None, None, signed[1].id]
        outcomes = await asyncio.gather(*[await stream.send(each) for each in signed])
        positions(outcomes)
        first, second, _ = (it.preconfirmation.certified.header.height for it in outcomes)
        assert first < second


async def test_nothing_is_sent_after_one_that_is_refused_for_good(dev):
    async with Client(dev.committee) as client:
        stream = client.stream(KEY)
        good, last = (KEY.sign(dev.committee, b"") for _ in range(2))
        forged = Transaction.decode(KEY.sign(dev.committee, b"").encoded[:-64] + good.signature)
        outcomes = await asyncio.gather(*[await stream.send(tx) for tx in (good, forged, last)])
        assert isinstance(outcomes[0], Confirmed) and stream.is_broken
        assert [code(outcome) for outcome in outcomes[1:]] == ["bad_signature", "out_of_order"]
        assert code(await (await stream.send(last))) == "out_of_order"
        assert await client.lookup(last.id) is None


async def test_a_predecessor_that_was_never_sent_breaks_it_until_both_are_sent_again(dev):
    async with Client(dev.committee, Options(hedge_after_s=30, deadline_s=60)) as client:
        stream = client.stream(KEY)
        both = [stream.sign(b"buy"), stream.sign(b"cancel")]
        assert code(await (await stream.send(both[1]))) == "out_of_order"
        stream = client.stream(KEY)
        bought, cancelled = positions(await asyncio.gather(*[await stream.send(tx) for tx in both]))
        assert bought < cancelled


async def test_every_wait_ends_at_the_deadline_and_gives_its_room_back(own_dev):
    options = replace(Options(), deadline_s=1, max_in_flight=3)
    async with Client(own_dev.committee, options) as client:
        stream = client.stream(KEY)
        for pid in own_dev.pids[:4]:
            os.kill(pid, signal.SIGSTOP)
        try:
            futures = [await stream.send(stream.sign(b"")) for _ in range(10)]
            outcomes = await asyncio.gather(*futures)
        finally:
            for pid in own_dev.pids[:4]:
                os.kill(pid, signal.SIGCONT)
        assert isinstance(outcomes[0], Unknown)
        assert {code(outcome) for outcome in outcomes[3:]} == {"out_of_order"}
