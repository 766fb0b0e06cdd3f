"""Finding out how far the log has got, without relying on a feed's own member."""

import asyncio
from collections.abc import Coroutine, Iterator
from contextlib import contextmanager, suppress

from ._errors import Refusal
from ._members import Members
from ._rpc import Server, as_refusal
from .v1.member_pb2 import MemberStatus, StatusRequest

# A feed asks one member for its newest header this often, each in turn.
_POLL_EVERY_S = 0.5
_STATUS_TIMEOUT_S = 3.0
# The longest that a feed's start waits for members that do not answer.
_SURVEY_TIMEOUT_S = 1.0


class Newest:
    """The highest header that any member's status has shown with a valid certificate."""

    def __init__(self, members: Members) -> None:
        self._members = members
        self.height = 0
        self.log_time_ms = 0
        self._pollers: set[asyncio.Task[None]] = set()

    @contextmanager
    def polling(self, also: Coroutine[None, None, None]) -> Iterator[None]:
        """Keeps it up to date meanwhile, and runs the feed's own poller `also` for as long."""
        pollers = {asyncio.create_task(self._poll()), asyncio.create_task(also)}
        self._pollers |= pollers
        try:
            yield
        finally:
            for poller in pollers:
                poller.cancel()
            self._pollers -= pollers

    def close(self) -> None:
        for poller in self._pollers:
            poller.cancel()

    async def _poll(self) -> None:
        async with asyncio.TaskGroup() as polls:
            for server in self._members.in_turn():
                await asyncio.sleep(_POLL_EVERY_S)
                polls.create_task(self._ask(server))

    async def survey(self) -> int | None:
        """The highest certified height that f+1 members in sync show, one of them honest."""
        servers = [self._members.servers[member] for member in self._members.current()]
        asked = [asyncio.create_task(self._ask(server)) for server in servers]
        in_sync = 0
        try:
            with suppress(TimeoutError):
                for answer in asyncio.as_completed(asked, timeout=_SURVEY_TIMEOUT_S):
                    in_sync += await answer
                    if in_sync > self._members.verifier.committee.max_faulty:
                        break
        finally:
            for task in asked:
                task.cancel()
        return self.height or None

    async def _ask(self, server: Server) -> bool:
        """Whether the member showed a valid header, and said that it is in sync."""
        try:
            status = await server.call("Status", StatusRequest(), MemberStatus, _STATUS_TIMEOUT_S)
            with as_refusal():
                verify, data = self._members.verifier.certified_header, status.certified_header
                header = (await self._members.catch_up.verified(server, verify, data)).header
        except Refusal:
            return False
        if header.height > self.height:
            self.height, self.log_time_ms = header.height, header.log_time_ms
        return not status.HasField("refusing")
