"""A submission ends by its deadline."""

import asyncio
import socket

import pytest
from conftest import COMMITTEES

from larkspur import Client, Options, SenderKey


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="its deadline"))
async def test_known_issue_the_wait_for_room_does_not_count_toward_a_deadline():
    committee, key = COMMITTEES["of_4"], SenderKey.generate()
    with socket.create_server(("127.0.0.1", 0)) as silent:
        urls = dict.fromkeys(range(4), f"http://127.0.0.1:{silent.getsockname()[1]}")
        options = Options(member_urls=urls, max_in_flight=1, deadline_s=0.2)
        async with Client(committee, options) as client:
            await client.send(key.sign(committee, b"takes the room"), deadline_s=60)
            waiting = asyncio.create_task(client.submit(key.sign(committee, b"waits")))
            done, _ = await asyncio.wait([waiting], timeout=2)
            waiting.cancel()
            assert done, "it has outlived its deadline"
