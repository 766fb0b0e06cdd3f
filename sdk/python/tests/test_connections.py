"""Connections that a NAT forgets, and those of a process that forks."""

import asyncio
import os
import subprocess
import sys
from contextlib import suppress
from urllib.parse import urlsplit

import grpc
import pytest
from conftest import Dev, needs_founders

from larkspur import Client, Confirmed, Options, Refusal, SenderKey
from larkspur._rpc import Server
from larkspur.v1.member_pb2 import MemberStatus, StatusRequest

# Half of a submission's default deadline, which leaves it time to be sent again.
NOTICE_S = 15


async def start_nat(dev: Dev) -> tuple[asyncio.Server, set[asyncio.StreamWriter]]:
    """It leads to the first member, and forgets its connections when the set is cleared."""
    member = urlsplit(dev.committee.members[0].url)
    known: set[asyncio.StreamWriter] = set()

    async def forward(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 16):
                if sink in known:
                    sink.write(data)
        if sink in known:
            sink.close()

    async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection(member.hostname, member.port)
        known.update([writer, far_writer])
        await asyncio.gather(forward(reader, far_writer), forward(far_reader, writer))

    return await asyncio.start_server(accept, "127.0.0.1", 0), known


@needs_founders
async def test_a_forgotten_connection_is_replaced_in_time_for_a_submission(dev: Dev) -> None:
    nat, known = await start_nat(dev)
    server = Server(f"http://127.0.0.1:{nat.sockets[0].getsockname()[1]}", "Member", None)
    await server.call("Status", StatusRequest(), MemberStatus, 60)
    known.clear()
    async with asyncio.timeout(NOTICE_S):
        with pytest.raises(Refusal) as broken:
            await server.call("Status", StatusRequest(), MemberStatus, NOTICE_S)
        # gRPC fails the call first, and only then stops giving the connection to new calls.
        await server.channel.wait_for_state_change(grpc.ChannelConnectivity.READY)
    assert "Deadline" not in str(broken.value)
    await server.call("Status", StatusRequest(), MemberStatus, 60)
    await server.channel.close()
    nat.close()


@needs_founders
async def test_a_submission_outlasts_the_loss_of_all_connections(dev: Dev) -> None:
    (nat, known), key = await start_nat(dev), SenderKey.generate()
    urls = dict.fromkeys(range(4), f"http://127.0.0.1:{nat.sockets[0].getsockname()[1]}")
    async with Client(dev.committee, Options(member_urls=urls)) as client:
        assert isinstance(await client.submit(key.sign(dev.committee, b"before")), Confirmed)
        known.clear()
        assert isinstance(await client.submit(key.sign(dev.committee, b"after")), Confirmed)
        assert known
    nat.close()


FORKS = """
import asyncio, concurrent.futures, multiprocessing, os
from larkspur import Client, Committee, Confirmed, SenderKey

committee, key = Committee.load("larkspur-dev/committee.json"), SenderKey.generate()

def connect():
    Client(committee)

async def main():
    async with Client(committee) as client:
        for _ in range(3):
            fork = multiprocessing.get_context("fork")
            with concurrent.futures.ProcessPoolExecutor(2, fork) as pool:
                # A child aborts only by chance, but one that restarts gRPC always has its threads.
                threads = await asyncio.wrap_future(pool.submit(os.listdir, "/proc/self/task"))
                assert len(threads) == 1
                signed = await asyncio.wrap_future(pool.submit(key.sign, committee, b"5"))
                assert "spawn" in str(await asyncio.to_thread(pool.submit(connect).exception))
            assert isinstance(await client.submit(signed), Confirmed)

asyncio.run(main())
"""


@pytest.mark.parametrize("first", ["import larkspur", "import grpc"])
def test_a_pool_that_forks_can_sign_and_is_told_why_it_cannot_connect(dev: Dev, first: str) -> None:
    env = {name: value for name, value in os.environ.items() if not name.startswith("GRPC_")}
    subprocess.run(
        [sys.executable, "-c", first + FORKS], cwd=dev.dir, env=env, check=True, timeout=120
    )
