"""Choosing the member that a feed reads from, and replacing one that is silent or slow.

A reader cannot tell a slow member from a slow link of its own, except by trying another member. So
an overdue member is not left. A rival is read beside it for a short trial, and takes its place only
by delivering the next batch first, or by sending several times as fast. A wrong suspicion costs
some bandwidth, and never a batch that is under way.
"""

import asyncio
import logging
import math
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from typing import Generic, TypeVar

from ._errors import Refusal
from ._members import Members
from ._newest import Newest
from ._source import Source

Item = TypeVar("Item")

# How often a feed that waits looks at its source's progress.
_TICK_S = 0.025
# How long a source may send no byte of a batch that another member has proved to be certified.
_GRACE_S = 0.1
# How often another member is asked for its newest header, and how often if the source is silent.
_POLL_EVERY_S = 0.5
_POLL_IN_SILENCE_EVERY_S = 0.125
# After a rival has failed, and after every member has.
_PAUSE_S = 0.2
# The length of a trial, as a share of `silence_s`.
_TRIAL_SHARE = 1 / 4
# To win without a whole batch, a rival must send this many times the source's bytes.
_OUTPACE_FACTOR = 4
# It must also lead by one part of a batch.
_MIN_LEAD_BYTES = 16 << 10


class _Lag:
    """When a source is overdue. Only waiting counts, so a slow reader is not held against it."""

    def __init__(self, limit_s: float) -> None:
        self._limit_s = limit_s
        # Since the last byte.
        self.silent_s = 0.0
        # Since the feed last had every batch that is known to be certified.
        self._owed_s = 0.0
        # Waiting adds to it, and log time takes from it. It needs no other member's word.
        self._behind_s = 0.0
        self._rest_left_s = 0.0

    @property
    def is_overdue(self) -> bool:
        is_behind = self._owed_s > self._limit_s * _TRIAL_SHARE or self._behind_s > self._limit_s
        return self._rest_left_s <= 0 and (is_behind or min(self.silent_s, self._owed_s) > _GRACE_S)

    @property
    def is_silent(self) -> bool:
        return self.silent_s > self._limit_s

    def charge(self, waited_s: float, is_owed: bool) -> None:
        self.silent_s += waited_s
        self._behind_s = min(self._behind_s + waited_s, self._limit_s * (1 + _TRIAL_SHARE))
        has_caught_up = self._owed_s > 0 and not is_owed
        self._rest_left_s = 0 if has_caught_up else self._rest_left_s - waited_s
        self._owed_s = self._owed_s + waited_s if is_owed else 0

    def credit(self, log_s: float) -> None:
        self._behind_s = max(self._behind_s - log_s, 0)

    def rest(self) -> None:
        """The pause is random, or a faulty source could be fast only during trials."""
        self._rest_left_s = self._limit_s * random.uniform(0.5, 1.5)


@dataclass
class _Candidate:
    shown: int = 0
    """The height of the newest header that it has proved since its last turn."""
    last_turn: float = 0.0


class Failover(Generic[Item]):
    """Members that were given one URL, such as a follower's, count as one candidate."""

    def __init__(
        self,
        members: Members,
        newest: Newest,
        open: Callable[[int], Source],
        verify: Callable[[Source, bytes], Awaitable[Item]],
        check_running: Callable[[], None],
    ) -> None:
        self._members, self._newest, self._options = members, newest, members.options
        self._open, self._verify, self._check_running = open, verify, check_running
        # The feed's own source, and during a trial its rival.
        self._sources: list[Source] = []
        self._lag = _Lag(self._options.silence_s)
        self._trial_ends_at: float | None = None
        self._bytes_before_trial = 0
        self._candidates: defaultdict[str, _Candidate] = defaultdict(_Candidate)
        # Why each URL has not given the next batch, in this pass over the members.
        self._failures: dict[str, Refusal] = {}
        self._polled_at = time.monotonic()
        self._warn_at = math.inf

    def close(self) -> None:
        while self._sources:
            self._sources.pop().close()

    def advance(self, log_s: float) -> None:
        """The feed has advanced by this much log time."""
        self._lag.credit(log_s)
        self._failures.clear()

    async def next(self, height: int | None) -> Item:
        """The verified batch at `height`, from whichever source has it first."""
        self._warn_at = time.monotonic() + self._options.deadline_s
        while True:
            self._check_running()
            if self._sources and self._sources[0].member not in self._members.current():
                self._drop(self._sources[0], Refusal("shutting_down", "the member has retired"))
            await self._end_pass()
            if not self._sources:
                self._begin(self._members.in_order(), height)
            await self._wait(height)
            for source in list(self._sources):
                try:
                    if (data := source.take(height)) is not None:
                        item = await self._verify(source, data)
                        if source is not self._sources[0]:
                            self._drop(self._sources[0], _too_slow())
                        return item
                except Refusal as refusal:
                    self._drop(source, refusal)

    async def _wait(self, height: int | None) -> None:
        """Waits for either source, for at most a tick."""
        is_owed = height is not None and height <= self._newest.height
        self._lag.charge(0, is_owed)
        self._poll_another()
        self._review_trial(height)
        own, asked_at = self._sources[0], time.monotonic()
        before = own.received_bytes
        reads = [source.read() for source in self._sources]
        await asyncio.wait(reads, timeout=_TICK_S, return_when=asyncio.FIRST_COMPLETED)
        # Any longer, and it is the event loop that was blocked.
        self._lag.charge(min(time.monotonic() - asked_at, 4 * _TICK_S), is_owed)
        if own.received_bytes > before:
            self._lag.silent_s = 0

    def _review_trial(self, height: int | None) -> None:
        """Keeps a trial going for as long as the source is overdue."""
        (own, *rivals), now = self._sources, time.monotonic()
        if self._trial_ends_at is not None and now >= self._trial_ends_at:
            own_bytes = own.received_bytes - self._bytes_before_trial
            to_beat = _OUTPACE_FACTOR * own_bytes + (0 if self._lag.is_silent else _MIN_LEAD_BYTES)
            if own_bytes:
                self._lag.rest()
            for rival in rivals:
                self._drop(own if rival.received_bytes > to_beat else rival, _too_slow())
            self._trial_ends_at = None
        elif not self._lag.is_overdue:
            if rivals:
                self._sources.pop().close()
            self._trial_ends_at = None
        elif self._trial_ends_at is None and (self._others() or self._lag.is_silent):
            # An only source is asked again, in case this call alone is stuck.
            self._begin(self._others() or [own.member], height)
            self._trial_ends_at = now + self._options.silence_s * _TRIAL_SHARE
            self._bytes_before_trial = own.received_bytes

    def _begin(self, members: list[int], height: int | None) -> None:
        """Members take turns. Those that have proved to have the next batch go first."""

        def rank(member: int) -> tuple[bool, bool, float]:
            it = self._candidates[self._url(member)]
            return self._url(member) in self._failures, it.shown < (height or 0), it.last_turn

        member = min(members, key=rank)
        self._candidates[self._url(member)] = _Candidate(last_turn=time.monotonic())
        self._sources.append(self._open(member))

    def _drop(self, source: Source, why: Refusal) -> None:
        if source is self._sources[0]:
            self._lag, self._trial_ends_at = _Lag(self._options.silence_s), None
        elif self._trial_ends_at is not None:
            self._trial_ends_at = min(self._trial_ends_at, time.monotonic() + _PAUSE_S)
        self._failures[self._url(source.member)] = why
        self._sources.remove(source)
        source.close()

    async def _end_pass(self) -> None:
        """Gives up or pauses, once every member has had its turn: f faulty ones end no feed."""
        if self._sources and not self._lag.is_silent:
            return
        silent = {self._url(source.member): _too_slow() for source in self._sources[:1]}
        failures, members = self._failures | silent, self._members
        refusals = [failures[url] for url in map(self._url, members.current()) if url in failures]
        if len(refusals) < len(members.current()):
            return
        for code in ("pruned", "unknown_path"):
            lasting = [refusal for refusal in refusals if refusal.code == code]
            if len(lasting) >= min(members.verifier.committee.quorum, len(refusals)):
                raise lasting[0]
        if time.monotonic() > self._warn_at:
            self._warn_at = math.inf
            logging.getLogger("larkspur").warning("no source has the next batch: %s", refusals[-1])
        if self._failures:
            self._failures.clear()
            members.catch_up.suspect_a_change()
            await asyncio.sleep(_PAUSE_S)

    def _poll_another(self) -> None:
        """Asks a random other member how far it has got, if that is due."""
        is_silent = self._lag.silent_s >= _POLL_IN_SILENCE_EVERY_S
        every_s = _POLL_IN_SILENCE_EVERY_S if is_silent else _POLL_EVERY_S
        if time.monotonic() - self._polled_at >= every_s:
            self._polled_at = time.monotonic()
            if others := self._others():
                server = self._members.servers[random.choice(others)]
                self._newest.poll(server, partial(self._note_shown, server.url))

    def _note_shown(self, url: str, height: int) -> None:
        self._candidates[url].shown = height

    def _others(self) -> list[int]:
        own = self._url(self._sources[0].member)
        return [member for member in self._members.in_order() if self._url(member) != own]

    def _url(self, member: int) -> str:
        return self._members.servers[member].url


def _too_slow() -> Refusal:
    return Refusal("unreachable", "the server is silent or slow")
