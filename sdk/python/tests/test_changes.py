"""The client while every member of a real committee is replaced."""

import asyncio
import os
import signal
from asyncio.subprocess import PIPE
from contextlib import aclosing

from conftest import ROOT, needs_founders, needs_stand_in

from larkspur import Client, Confirmed, SenderKey, Settled

KEY = SenderKey.generate()
TIMEOUT_S = 120


@needs_founders
@needs_stand_in
async def test_payments_a_stream_and_a_feed_go_on_while_every_member_is_replaced(own_dev):
    committee, followed, single, ordered = own_dev.committee, {}, [], []

    async def follow(client):
        async with aclosing(client.follow(1)) as feed:
            async for batch in feed:
                for position, transaction in batch.entries:
                    assert followed.setdefault(transaction.id, position) is position
                    if transaction.payload == b"last":
                        return

    async def pay(client, stream):
        single.append(await client.send(KEY.sign(committee, b"pay")))
        ordered.append(await stream.send(stream.sign(b"order")))
        await asyncio.sleep(0.01)

    async def pay_through_the_change(client, operators):
        stream, follower = client.stream(KEY), asyncio.create_task(follow(client))
        replaced = asyncio.create_task(operators.stdout.readline())
        while not replaced.done():
            await pay(client, stream)
        assert replaced.result() == b"replaced\n"
        for pid in own_dev.pids[:4]:
            os.kill(pid, signal.SIGKILL)
        await pay(client, stream)
        outcomes = await asyncio.gather(*single, *ordered)
        assert [each for each in outcomes if not isinstance(each, Confirmed)] == []
        await client.submit(KEY.sign(committee, b"last"))
        await follower

    async with asyncio.timeout(TIMEOUT_S), Client(committee) as busy, Client(committee) as idle:
        first = KEY.sign(committee, b"first")
        assert isinstance(await idle.submit(first), Confirmed)
        operators = await asyncio.create_subprocess_exec(
            ROOT / "sdk/replace-members.sh", own_dev.dir / "larkspur-dev", stdin=PIPE, stdout=PIPE
        )
        try:
            await pay_through_the_change(busy, operators)
            async with Client(committee) as new:
                for client in (idle, new):
                    outcome = await client.submit(KEY.sign(committee, b"late"))
                    assert isinstance(outcome, Confirmed), outcome
                assert isinstance(await new.fate(first), Settled)
        finally:
            operators.stdin.close()
            await operators.wait()

    for futures in (single, ordered):
        proofs = [each.result().preconfirmation for each in futures]
        assert {proof.certified.header.epoch for proof in proofs} == {1, 2}
        assert all(followed[proof.id] == proof.position for proof in proofs)
    positions = [each.result().preconfirmation.position for each in ordered]
    assert positions == sorted(positions)
