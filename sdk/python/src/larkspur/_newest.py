"""Finding out how far the log has got, without relying on a feed's own member."""

import asyncio
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager, suppress
from typing import TypeVar

from ._errors import Refusal
from ._members import Members
from ._rpc import Server, as_refusal
from .v1.member_pb2 import MemberStatus, StatusRequest

_STATUS_TIMEOUT_S = 3.0
# The longest that a feed's start waits for members that do not answer.
_SURVEY_TIMEOUT_S = 1.0

T = TypeVar("T")


class Newest:
    """The highest header that any member's status has shown with a valid certificate."""

    def __init__(self, members: Members) -> None:
        self._members = members
        self.height = 0
        self.log_time_ms = 0
        self._pollers: set[asyncio.Task[object]] = set()

    def poll(self, server: Server, on_shown: Callable[[int], None]) -> None:
        """Asks one member in the background. `on_shown` gets the height that it proves."""
        self.spawn(self._ask(server, on_shown))

    @contextmanager
    def running(self, poller: Coroutine[None, None, None]) -> Iterator[None]:
        """Runs a feed's own poller meanwhile, or until the client is closed."""
        task = self.spawn(poller)
        try:
            yield
        finally:
            task.cancel()

    def close(self) -> None:
        for poller in self._pollers:
            poller.cancel()

    def spawn(self, poller: Coroutine[None, None, T]) -> asyncio.Task[T]:
        """Runs it until it ends, or the client is closed."""
        task = asyncio.create_task(poller)
        self._pollers.add(task)
        task.add_done_callback(self._pollers.discard)
        return task

    async def survey(self) -> int | None:
        """The highest certified height that f+1 members in sync show, one of them honest."""
        servers = self._members.seated()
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

    async def _ask(self, server: Server, on_shown: Callable[[int], None] | None = None) -> bool:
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
        if on_shown:
            on_shown(header.height)
        return not status.HasField("refusing")
