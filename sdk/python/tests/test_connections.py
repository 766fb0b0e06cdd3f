"""Connections whose packets vanish, as when a NAT forgets them."""

import asyncio
from contextlib import suppress
from urllib.parse import urlsplit

import grpc
import pytest
from conftest import Dev, needs_founders

from larkspur import Refusal
from larkspur._rpc import Server
from larkspur.v1.member_pb2 import MemberStatus, StatusRequest

# Half of a submission's default deadline, which leaves it time to be sent again.
NOTICE_S = 15


@needs_founders
async def test_a_forgotten_connection_is_replaced_in_time_for_a_submission(dev: Dev) -> None:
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

    nat = await asyncio.start_server(accept, "127.0.0.1", 0)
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
