"""Open bugs, on the scripted servers. docs/known-issues.md describes each."""

import asyncio
from contextlib import aclosing

import pytest
import test_byzantine
from test_byzantine import LOG, feeds, submits

from larkspur import Refusal, SenderKey

connect, client_class = test_byzantine.connect, test_byzantine.client_class


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(Refusal, match="no member serves the feed"))
async def test_known_issue_a_python_feed_gives_up_while_the_log_stands_still(connect):
    log = {1: LOG[1]}
    client = await connect(*[feeds(log)] * 4, silence_s=0.2, deadline_s=0.5)
    asyncio.get_running_loop().call_later(30, log.update, {2: LOG[2]})
    async with aclosing(client.follow(2)) as feed:
        assert (await anext(feed)).header.height == 2


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="its own copies"))
async def test_known_issue_a_stream_whose_uplink_pauses_sends_its_whole_backlog_again(connect):
    """To the client, a pause of its uplink looks like four silent members."""
    backlog, received = 1_000, []
    client = await connect(*[submits(received.append)] * 4)
    stream = client.stream(SenderKey.generate())
    outcomes = [await stream.send(stream.sign(b"")) for _ in range(backlog)]
    while not outcomes[0].done():
        assert len(received) <= 2 * backlog, "it fills a half-full link with its own copies"
        await asyncio.sleep(0.02)
