"""The certified log, read from whichever member serves it."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from typing import Any, Generic, TypeVar

import grpc

from ._chain import Batch, CertifiedHeader
from ._epochs import ClosingProof
from ._errors import Refusal, SafetyViolation
from ._evidence import Claim, Evidence
from ._ledger import FinalRound
from ._members import Members
from ._newest import Newest
from ._rpc import Server, as_refusal
from ._settlement import Settlement, settled_elsewhere
from .v1.common_pb2 import FollowRequest, FollowResponse

Item = TypeVar("Item", Batch, CertifiedHeader)

# Between one round of all members and the next.
_PAUSE_S = 0.2
# How often the time limits may double, when the slow link may be our own.
_MAX_DOUBLINGS = 4
# The share of `silence_s` in which a member must deliver what another has proved to be certified.
_TARGET_SHARE = 1 / 4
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
        start: int | CertifiedHeader | None,
    ) -> None:
        self._members = members
        self._newest = newest
        self._final_round = final_round
        # Several members may have been given one URL, such as a follower's.
        self._sources = len({members.servers[member].url for member in members.current()})
        self._verify: Callable[[bytes], Item] = verify
        self._headers_only = headers_only
        self._last = start if isinstance(start, CertifiedHeader) else None
        self._height = start.header.height + 1 if isinstance(start, CertifiedHeader) else start
        if self._height is not None and self._height < 1:
            raise ValueError("heights start at 1")
        # How many members have run out of time since the last batch.
        self._timeouts = 0
        # When the feed gives up, unless a batch comes first.
        self._deadline = math.inf
        self._settlement = Settlement()
        # What `_watch_ledger` has found, to be raised to the reader.
        self._violation: SafetyViolation | None = None
        if self._last:
            self._settlement.add_header(self._last)

    async def items(self) -> AsyncGenerator[Item, None]:
        self._height = self._height or await self._newest.survey()
        with self._newest.polling(self._watch_ledger()):
            async with aclosing(self._from_any_member()) as items:
                async for item in items:
                    if self._violation:
                        raise self._violation
                    yield item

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

    async def _from_any_member(self) -> AsyncGenerator[Item, None]:
        members = self._members
        deadline_s = members.options.deadline_s
        self._deadline = time.monotonic() + deadline_s
        while True:
            refusals: list[Refusal] = []
            for member in members.in_order():
                if member not in members.current():
                    continue
                try:
                    async with aclosing(self._read(member)) as items:
                        async for item in items:
                            yield item
                            self._deadline, refusals = time.monotonic() + deadline_s, []
                except Refusal as refusal:
                    refusals.append(refusal)
                members.catch_up.check_running()
                if self._violation:
                    raise self._violation
                # Of several sources, each gets its turn: f silent ones must not end the feed.
                if self._sources == 1 and time.monotonic() > self._deadline:
                    break
            pruned = [refusal for refusal in refusals if refusal.code == "pruned"]
            all_refused = len(refusals) == len(members.current())
            if all_refused and len(pruned) >= members.verifier.committee.quorum:
                raise pruned[0]
            if time.monotonic() > self._deadline:
                raise Refusal("unreachable", f"no member serves the feed: {refusals[-1]}")
            members.catch_up.suspect_a_change()
            await asyncio.sleep(_PAUSE_S)

    async def _read(self, member: int) -> AsyncGenerator[Item, None]:
        """One member's feed. It ends only by raising."""
        server = self._members.servers[member]
        request = FollowRequest(height=self._height, headers_only=self._headers_only)
        follow: Any = server.channel.unary_stream(server.path("Follow"))
        call = follow(request.SerializeToString())
        # Waiting puts a member behind, and only log time makes up for it. So neither rounds nor a
        # drip of batches can fill a silence.
        behind_s, limit_s = 0.0, self._members.options.silence_s
        # A height that another member has proved to be certified, and the time left to deliver it.
        target, target_left_s = 0, math.inf
        try:
            while True:
                if self._sources > 1 and self._height and self._height > target:
                    target = self._newest.height
                    target_left_s = limit_s * _TARGET_SHARE if self._height <= target else math.inf
                with as_refusal():
                    data, waited_s = await self._wait(call, min(limit_s - behind_s, target_left_s))
                    behind_s, target_left_s = behind_s + waited_s, target_left_s - waited_s
                    item = await self._members.catch_up.verified(server, self._verify, data)
                    if isinstance(item, Batch) and item.header.closes_epoch:
                        proof = ClosingProof(item.certified, item.checkpoint)
                        self._members.verifier.committees.learn(proof.encoded)
                certified = item if isinstance(item, CertifiedHeader) else item.certified
                behind_s = max(behind_s - self._log_s_until(certified), 0)
                self._advance(certified)
                yield item
                if member not in self._members.current():
                    raise Refusal("shutting_down", "the member has retired")
        finally:
            call.cancel()

    async def _wait(self, call: Any, left_s: float) -> tuple[bytes, float]:
        """The next batch, and how much of `left_s` it used.

        One of any f+1 members is honest. If that many run out of time, the batch may be too large
        for our own link, so the limit doubles until it has come.
        """
        weak_quorum = min(self._members.verifier.committee.max_faulty + 1, self._sources)
        doublings = self._timeouts // weak_quorum
        stretch, asked_at = 1 << min(doublings, _MAX_DOUBLINGS), time.monotonic()
        limit_s = left_s * stretch
        if self._sources == 1:
            limit_s = min(limit_s, max(left_s, self._deadline - asked_at))
        try:
            async with asyncio.timeout(limit_s):
                return await self._next_batch(call), (time.monotonic() - asked_at) / stretch
        except TimeoutError:
            self._timeouts += 1
            raise

    async def _next_batch(self, call: Any) -> bytes:
        while (message := await call.read()) is not grpc.aio.EOF:
            response = FollowResponse.FromString(message)
            if data := response.certified_header if self._headers_only else response.batch:
                return data
            # On Ethereum a member's round proves nothing, and only `_watch_ledger` compares any.
            if response.final_round and not self._members.verifier.committee.contract:
                final = self._members.verifier.final_round(response.final_round)
                self._settlement.add_round(final)
        raise Refusal("unreachable", "the feed ended")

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
        self._last, self._height, self._timeouts = certified, height + 1, 0
