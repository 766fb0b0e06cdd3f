"""One member's call of `Follow`."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from typing import Any

import grpc

from ._errors import Refusal, require
from ._rpc import MAX_MESSAGE_BYTES, Server, as_refusal
from .v1.common_pb2 import FollowRequest, FollowResponse
from .v1.follower_pb2 import FollowSendersRequest

_PART_BYTES = 16 << 10


class Source:
    """gRPC shows nothing of a message until it is whole, so this asks for batches in parts."""

    def __init__(
        self,
        member: int,
        server: Server,
        request: FollowRequest,
        senders: Collection[bytes],
        on_round: Callable[[Server, bytes], Awaitable[None]],
    ) -> None:
        self.member, self.server = member, server
        self.received_bytes = 0
        """Of batches alone, so that rounds cannot fill a silence."""
        method = "Follower/FollowSenders" if senders else "Follow"
        asked = FollowSendersRequest(feed=request, senders=senders) if senders else request
        follow: Any = server.channel.unary_stream(server.path(method))
        self._call = follow(asked.SerializeToString(), metadata=(("larkspur-parts", "1"),))
        self._headers_only = request.headers_only
        self._on_round = on_round
        # The height of its next batch, if the member is honest.
        self._height = request.height or None
        self._reading: asyncio.Task[bytes] | None = None

    def read(self) -> asyncio.Task[bytes]:
        """The read of the next batch, which goes on until that is taken."""
        self._reading = self._reading or asyncio.create_task(self._next_batch())
        return self._reading

    def take(self, wanted: int | None) -> bytes | None:
        """The batch that has been read, if any, unless it is before `wanted`. Raises `Refusal`."""
        if not (self._reading and self._reading.done()):
            return None
        data, self._reading = self._reading.result(), None
        if self._height is None or wanted is None:
            return data
        self._height += 1
        return data if self._height > wanted else None

    def close(self) -> None:
        if self._reading and not self._reading.cancel() and not self._reading.cancelled():
            # Otherwise asyncio would report a failure that nobody has seen.
            self._reading.exception()
        self._call.cancel()

    async def _next_batch(self) -> bytes:
        parts: list[bytes] = []
        with as_refusal():
            while (message := await self._call.read()) is not grpc.aio.EOF:
                response = FollowResponse.FromString(message)
                if data := response.certified_header if self._headers_only else response.batch:
                    self.received_bytes += len(data)
                    return b"".join([*parts, data])
                if part := response.batch_part:
                    parts.append(part)
                    self.received_bytes += len(part)
                    fits = len(part) == _PART_BYTES and len(parts) * len(part) <= MAX_MESSAGE_BYTES
                    require(fits, "malformed", "a batch's parts are too many, or of the wrong size")
                elif response.final_round:
                    await self._on_round(self.server, response.final_round)
        raise Refusal("unreachable", "the feed ended")
