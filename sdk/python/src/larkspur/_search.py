"""Finds a transaction in the settled log itself, where no server's word will do (U7)."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing
from dataclasses import dataclass, field
from typing import Any

from ._chain import Batch, CertifiedHeader, Header
from ._encoding import Path, Position, decode
from ._epochs import Committees
from ._errors import Invalid, Refusal, require
from ._ledger import FinalRound, Inbox
from ._rpc import Server, as_refusal
from ._transaction import Transaction
from .v1 import common_pb2, ledger_pb2

# One search serves all of a sender's transactions that expire in the same such interval.
_INTERVAL_MS = 60_000
# Beyond it, a search takes the place of one that is over or abandoned, or else lasts for one call.
_MAX_SEARCHES = 16
_ABANDONED_AFTER_S = 3600.0
# For each message of a feed.
_TIMEOUT_S = 30.0


@dataclass(frozen=True)
class _Subject:
    """The transactions that a search looks for."""

    sender: bytes
    expiries_ms: range

    def covers(self, transaction: Transaction) -> bool:
        return transaction.expiry_ms in self.expiries_ms and transaction.sender == self.sender


@dataclass
class _Search:
    subject: _Subject
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    last: Header | None = None
    """The last batch that was read. Each names the one before, so its proof covers them all."""
    is_proved: bool = False
    wanted_until: float = 0.0
    """It is 0 if the last call got an answer, or left nothing to go on from."""
    round: FinalRound | None = None
    """The last round whose forced transactions were read."""
    found: dict[bytes, Position] = field(default_factory=dict)

    def add(self, position: Position, transaction: Transaction) -> None:
        # An earlier call may have read its forced slot, which an earlier position makes void.
        self.found[transaction.id] = min(self.found.get(transaction.id, position), position)


@dataclass
class LogSearch:
    """Searches outlast their calls, so that one which takes longer than a deadline still ends."""

    committees: Committees
    ledger: Callable[[], Server]
    settled_header: Callable[[int], Awaitable[CertifiedHeader]]
    header_paths: Callable[[list[int]], Awaitable[tuple[FinalRound, list[Path]] | None]]
    verified_round: Callable[[bytes], Awaitable[FinalRound]]

    def __post_init__(self) -> None:
        self._kept: dict[_Subject, _Search] = {}

    def _search_for(self, subject: _Subject) -> _Search:
        if subject not in self._kept and len(self._kept) == _MAX_SEARCHES:
            spares = (it for it in self._kept.values() if it.wanted_until <= time.monotonic())
            if not (spare := next(spares, None)):
                return _Search(subject)
            del self._kept[spare.subject]
        return self._kept.setdefault(subject, _Search(subject))

    async def find(self, sought: Transaction, final: FinalRound) -> Position | None:
        """Reads all that could hold it. `final` is verified, and has settled past its expiry."""
        from_ms = sought.expiry_ms // _INTERVAL_MS * _INTERVAL_MS
        subject = _Subject(sought.sender, range(from_ms, from_ms + _INTERVAL_MS))
        return (await self._search(subject, sought.expiry_ms, final)).found.get(sought.id)

    async def _search(self, subject: _Subject, until_ms: int, final: FinalRound) -> _Search:
        search = self._search_for(subject)
        async with search.turn:
            search.wanted_until, is_answered = time.monotonic() + _ABANDONED_AFTER_S, False
            try:
                with as_refusal():
                    await self._extend(search, until_ms, final)
                is_answered = True
            finally:
                if is_answered or not search.last:
                    search.wanted_until = 0.0
            return search

    async def _extend(self, search: _Search, until_ms: int, final: FinalRound) -> None:
        try:
            last = await self._read_batches(search, until_ms, final)
            if not search.is_proved:
                await self._prove(last)
                search.is_proved = True
        except (Invalid, Refusal) as error:
            # A liar may have led it to a height that the true server has pruned.
            if isinstance(error, Invalid) or (error.code == "pruned" and not search.is_proved):
                search.last, search.round, search.found = None, None, {}
            raise
        await self._read_rounds(search, until_ms, last.first.round)

    async def _read_batches(self, search: _Search, until_ms: int, final: FinalRound) -> Header:
        if search.last and search.last.log_time_ms >= until_ms:
            return search.last
        subject = search.subject
        last = search.last or await self._last_too_early(subject.expiries_ms.start, final)
        async with aclosing(self._follow(last.height + 1 if last else 1, "batch")) as feed:
            while True:
                batch = decode(await anext(feed), Batch.read)
                follows = batch.header.parent == last.digest if last else batch.header.height == 1
                require(follows, "mismatch", "the batch does not follow the one before")
                is_within = batch.header.height <= final.settled_height
                require(is_within, "mismatch", "the batch is beyond the settled log")
                own = [(at, it) for at, it in batch.entries if subject.covers(it)]
                # The batches may be forged, so they are proved whenever the finds double.
                if (len(search.found) + len(own)).bit_length() > len(search.found).bit_length():
                    await self._prove(batch.header)
                for position, transaction in own:
                    search.add(position, transaction)
                search.last = last = batch.header
                search.is_proved = False
                if last.log_time_ms >= until_ms:
                    return last

    async def _prove(self, header: Header) -> None:
        if not (answer := await self.header_paths([header.height])):
            raise Invalid("mismatch", "it has served a batch that it has not settled")
        final, [path] = answer
        header.check_among(path, final.settled_height, final.settled_root)

    async def _read_rounds(self, search: _Search, until_ms: int, absorbed: int) -> None:
        """The log may absorb a round long after the expiry of what that forced."""
        while not search.round or search.round.closed_ms < until_ms:
            number = max(search.round.round + 1 if search.round else 1, absorbed)
            inbox = await self.inbox(number)
            for offset, forced in enumerate(inbox.transactions):
                if search.subject.covers(forced):
                    search.add(Position(number, offset), forced)
            search.round = inbox.round

    async def inbox(self, number: int) -> Inbox:
        """A final round, verified."""
        request = ledger_pb2.RoundsRequest(from_round=number)
        rounds = self._stream("Rounds", request, ledger_pb2.RoundsResponse, "inbox")
        async with aclosing(rounds):
            inbox = decode(await anext(rounds), Inbox.read)
        final = await self.verified_round(inbox.round.encoded)
        require(final.round == number, "mismatch", "it is another round")
        return inbox

    async def _last_too_early(self, expiry_ms: int, final: FinalRound) -> Header | None:
        """The last header, unverified, that is too early for all that expires from then on."""
        # The greatest lifetime never falls, so that of the settled head holds for all before it.
        head = (await self.settled_header(final.settled_height)).header
        require(head.digest == final.settled_digest, "mismatch", "it is not the settled head")
        from_ms = expiry_ms - self.committees.nearest(head.epoch).parameters.max_lifetime_ms
        early, late = 0, head.height
        while late - early > 1:
            middle = (early + late) // 2
            try:
                is_early = (await self._header(middle)).log_time_ms < from_ms
            except Refusal as refusal:
                if not (is_early := refusal.code == "pruned"):
                    raise
            early, late = (middle, late) if is_early else (early, middle)
        found = await self._header(early) if early else None
        require(not found or found.log_time_ms < from_ms, "mismatch", "its header has changed")
        return found

    async def _header(self, height: int) -> Header:
        async with aclosing(self._follow(height, "certified_header")) as feed:
            return decode(await anext(feed), CertifiedHeader.read).header

    def _follow(self, height: int, item: str) -> AsyncGenerator[bytes, None]:
        request = common_pb2.FollowRequest(height=height, headers_only=item != "batch")
        return self._stream("Follow", request, common_pb2.FollowResponse, item)

    async def _stream(
        self, method: str, request: Any, response: Any, item: str
    ) -> AsyncGenerator[bytes, None]:
        """The field `item` of each message that has one. It raises where the stream ends."""
        ledger = self.ledger()
        open_call: Any = ledger.channel.unary_stream(ledger.path(method))
        call = open_call(request.SerializeToString())
        try:
            with as_refusal():
                while True:
                    async with asyncio.timeout(_TIMEOUT_S):
                        if not isinstance(message := await call.read(), bytes):
                            break
                    if data := getattr(response.FromString(message), item):
                        yield data
            raise Refusal("unreachable", "the feed ended")
        finally:
            call.cancel()
