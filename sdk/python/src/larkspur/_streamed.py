"""What a client's streams have had confirmed.

A wait presents these too (Z9), as a restart that kept only the transaction that is waited for
would settle it without its predecessors.
"""

import logging
from collections import deque
from itertools import islice

from ._chain import Preconfirmation
from ._encoding import Position

# The oldest are forgotten first, as those are the likeliest to have been posted.
_MAX_BYTES = 64 << 20
# What one takes beside its transaction and its certificate.
_OVERHEAD_BYTES = 1 << 10


class Streamed:
    """The newest pre-confirmations that have not been presented, in the order that they came."""

    def __init__(self) -> None:
        self._held: deque[tuple[Preconfirmation, int]] = deque()
        self._bytes = 0
        self._forgotten: Preconfirmation | None = None

    def add(self, held: Preconfirmation) -> None:
        if held.transaction is None:
            return
        size = _OVERHEAD_BYTES + len(held.transaction.encoded)
        height = held.certified.header.height
        if not self._held or self._held[-1][0].certified.header.height != height:
            size += len(held.certified.encoded)
        self._held.append((held, size))
        self._bytes += size
        while self._bytes > _MAX_BYTES:
            self._forgotten = self._pop()

    def _pop(self) -> Preconfirmation:
        oldest, size = self._held.popleft()
        self._bytes -= size
        return oldest

    def oldest_unsettled(self, head: Position, count: int) -> list[Preconfirmation]:
        """Some that are not behind the settled `head`. They stay until `remove`."""
        forgotten, self._forgotten = self._forgotten, None
        if forgotten and forgotten.position >= head:
            logging.getLogger("larkspur").error(
                "a stream's oldest unsettled pre-confirmations are no longer here: "
                "present them yourself"
            )
        while self._held and self._held[0][0].position < head:
            self._pop()
        return [held for held, _ in islice(self._held, count)]

    def remove(self, oldest: list[Preconfirmation]) -> None:
        for held in oldest:
            if self._held and self._held[0][0] is held:
                self._pop()
