"""The certified log, read from whichever member serves it."""

import asyncio
import math
from collections.abc import AsyncGenerator, Awaitable, Callable, Collection
from contextlib import closing, suppress
from typing import Any, Generic, TypeVar

import grpc

from ._arguments import expect
from ._chain import Batch, CertifiedHeader
from ._epochs import ClosingProof
from ._errors import Refusal, SafetyViolation
from ._evidence import Claim, Evidence
from ._excerpt import Excerpt
from ._failover import Failover
from ._ledger import FinalRound
from ._members import Members
from ._newest import Newest
from ._resumable import Resumable
from ._rpc import Server, as_refusal
from ._settlement import Settlement, settled_elsewhere
from ._source import Source
from .v1.common_pb2 import FollowRequest, FollowResponse

Item = TypeVar("Item", Batch, CertifiedHeader, Excerpt)
Start = int | bytes | CertifiedHeader | None

# A feed asks the ledger for its newest round this often, whatever the members do.
_LEDGER_EVERY_S = 10.0


class Feed(Generic[Item]):
    def __init__(
        self,
        members: Members,
        newest: Newest,
        final_round: Callable[[], Awaitable[FinalRound | None]],
        verify: Callable[[bytes], Item],
        headers_only: bool,
        start: Start,
        senders: Collection[bytes] = (),
    ) -> None:
        expect(start, Start, "the start", "a height, or a certified header or its bytes")
        self._senders = senders
        self._members = members
        self._newest = newest
        self._final_round = final_round
        self._verify: Callable[[bytes], Item] = verify
        self._headers_only = headers_only
        self._bookmark = start if isinstance(start, bytes | CertifiedHeader) else None
        self._last: CertifiedHeader | None = None
        self._height = None if isinstance(start, bytes | CertifiedHeader) else start
        if self._height is not None and self._height < 1:
            raise ValueError("heights start at 1")
        self._settlement = Settlement()
        # What `_watch_ledger` has found, to be raised to the reader.
        self._violation: SafetyViolation | None = None

    def items(self) -> AsyncGenerator[Item, None]:
        return Resumable(self._items(), self._newest.spawn)

    async def _items(self) -> AsyncGenerator[Item, None]:
        await self._members.catch_up.give_the_ledger_a_head_start()
        if self._bookmark is not None:
            self._advance(await self._verified(self._bookmark))
        self._height = self._height or await self._newest.survey()
        failover = Failover(self._members, self._newest, self._open, self._take, self._check)
        with self._newest.running(self._watch_ledger()), closing(failover):
            while True:
                item, log_s = await failover.next(self._height)
                failover.advance(log_s)
                self._check()
                yield item

    async def _verified(self, bookmark: bytes | CertifiedHeader) -> CertifiedHeader:
        """A saved header may be of an epoch that this client has yet to learn of."""
        if isinstance(bookmark, CertifiedHeader):
            return bookmark
        members = self._members
        verify = members.verifier.certified_header
        return await members.catch_up.verified_by_anyone(members.seated(), verify, bookmark)

    def _check(self) -> None:
        self._members.catch_up.check_running()
        if self._violation:
            raise self._violation

    async def _watch_ledger(self) -> None:
        """Compares the ledger's newest round with this log: members on another keep rounds back."""
        ahead = None
        try:
            for server in self._members.in_turn():
                await asyncio.sleep(_LEDGER_EVERY_S)
                with suppress(Refusal):
                    if self._last and (final := ahead or await self._final_round()):
                        # Kept until it is reached, or a feed that lags might compare none.
                        ahead = final if final.settled_height > self._last.header.height else None
                        if not self._settlement.check(final):
                            await self._check_member(server, final)
        except SafetyViolation as violation:
            self._violation = violation

    async def _check_member(self, server: Server, final: FinalRound) -> None:
        """Compares a round that ends before this feed with a member's header just after it."""
        request = FollowRequest(height=final.settled_height + 1, headers_only=True)
        follow: Any = server.channel.unary_stream(server.path("Follow"))
        call = follow(request.SerializeToString(), timeout=self._members.options.silence_s)
        try:
            with as_refusal():
                while (message := await call.read()) is not grpc.aio.EOF:
                    if data := FollowResponse.FromString(message).certified_header:
                        certified = self._members.verifier.certified_header(data)
                        if final.rules_out(certified.header):
                            raise settled_elsewhere(final, certified)
                        return
        finally:
            call.cancel()

    def _open(self, member: int) -> Source:
        request = FollowRequest(height=self._height, headers_only=self._headers_only)
        return Source(
            member, self._members.servers[member], request, self._senders, self._add_round
        )

    async def _add_round(self, source: Server, data: bytes) -> None:
        verifier = self._members.verifier
        # On Ethereum a member's round proves nothing, and only `_watch_ledger` compares any.
        if verifier.committee.contract:
            return
        final = await self._members.catch_up.verified(source, verifier.final_round, data)
        # A retired key may have leaked, and can still sign what is dated early enough (H16).
        if not verifier.committee.has_retired_signer(final.signature):
            self._settlement.add_round(final)

    async def _take(self, source: Source, data: bytes) -> tuple[Item, float]:
        """Moves past the next batch. Returns it, and the log time that it adds."""
        with as_refusal():
            item = await self._members.catch_up.verified(source.server, self._verify, data)
            if isinstance(item, Batch) and item.header.closes_epoch:
                proof = ClosingProof(item.certified, item.checkpoint)
                self._members.verifier.committees.learn(proof.encoded)
        certified = item if isinstance(item, CertifiedHeader) else item.certified
        log_s = self._log_s_until(certified)
        self._advance(certified)
        return item, log_s

    def _log_s_until(self, certified: CertifiedHeader) -> float:
        """The very first batch makes up for any wait."""
        if self._last is None:
            return math.inf
        return (certified.header.log_time_ms - self._last.header.log_time_ms) / 1000

    def _advance(self, certified: CertifiedHeader) -> None:
        height = certified.header.height
        if self._last:
            evidence = Evidence(Claim(self._last), Claim(certified))
            if conflict := evidence.conflict():
                raise SafetyViolation(f"{conflict} at height {height}", evidence.encoded)
        if self._height not in (None, height):
            raise Refusal("internal", f"the feed gave height {height}, not {self._height}")
        self._settlement.add_header(certified)
        self._last, self._height = certified, height + 1
