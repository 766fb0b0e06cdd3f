"""The committee's members, and which of them to ask first."""

import asyncio
import math
import random
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count

from ._arguments import expect, expect_seconds, expect_urls
from ._catch_up import CatchUp
from ._chain import CertificateKind
from ._committee import Committee
from ._copies import CopyBudget
from ._errors import Refusal
from ._rpc import Server
from ._stream import HEARTBEAT_S, Stream, Token
from ._timers import Timers
from ._verifier import Verifier
from .v1.member_pb2 import MemberStatus, StatusRequest

# How long a member that failed goes to the back of the line. No member can ask for longer.
_BACKOFF_S = 10.0
# How long a member has to answer a health check, and the pause before it is asked again.
_HEALTH_CHECK_S = 1.0


@dataclass(frozen=True, kw_only=True)
class Options:
    """How a `Client` behaves. The defaults suit a committee on one continent."""

    # `FINAL` gains evidence that names the culprits of any fork, even a whole quorum. Off because
    # it added 13 to 49 ms. Turn it on where blame matters more than that (journals 177 and 209).
    certificate: CertificateKind = CertificateKind.EARLY
    """The kind that submissions wait for. With `EARLY`, they take whichever comes first."""
    deadline_s: float = 30.0
    """When a submission ends as `Unknown`, a call to the ledger gives up, and a feed warns."""
    hedge_after_s: float = 0.5
    """How long to wait for a member before the same bytes go to one more.

    It is a fifth of this and a round trip if the member sends no heartbeats either.
    """
    refuse_after_s: float = 1.0
    """How long to keep trying while every member refuses for a transient reason."""
    silence_s: float = 5.0
    """How long a look-up at a member or a feed may be silent, and how far a feed may lose time."""
    max_in_flight: int = 10_000
    """Submissions at once. Further ones wait their turn, before their deadline starts."""
    token: Token | None = field(default=None, repr=False)
    """Sent with submissions. A function is called for each request, so it should be quick."""
    prefer: Sequence[int] = ()
    """Members to ask first. The others are asked nearest first."""
    member_urls: Mapping[int, str] = field(default_factory=dict)
    """Replaces URLs of the pinned committee file, by member number.

    In later epochs, each applies for as long as a member has that URL.
    """
    follower_urls: Sequence[str] = ()
    """Followers for feeds to read from, instead of the members."""
    ledger_url: str | None = None
    """Replaces the committee file's."""
    ethereum_url: str | None = field(default=None, repr=False)
    """On a network that settles on Ethereum: a JSON-RPC node that you trust to say what is final.

    Pre-confirmations and feeds need none. All that rests on a round raises `needs_chain` without.
    """
    # Gains the answer `Dead` for any transaction. Off because that reads gigabytes on a busy
    # network. Turn it on for a follower that you run (journals 880 and 1413).
    is_own_follower: bool = False
    """On Ethereum: minutes of the log are read from `ledger_url`, to show a transaction dead."""
    root_certificates: bytes | None = None
    """Whom to trust for https, in PEM. By default, gRPC's public roots."""

    def __post_init__(self) -> None:
        CertificateKind(self.certificate)
        for name in ("deadline_s", "hedge_after_s", "refuse_after_s", "silence_s"):
            expect_seconds(getattr(self, name), name)
        expect(self.max_in_flight, int, "max_in_flight", "a whole number")
        if self.max_in_flight < 1:
            raise ValueError("max_in_flight must be at least 1")
        if not callable(self.token):
            expect(self.token, str | None, "token", "a string or a function")
        for member in self.prefer:
            expect(member, int, "each of prefer", "a member's number")
        expect(self.member_urls, Mapping, "member_urls", "a mapping from members' numbers to URLs")
        expect_urls(self.member_urls.values(), "member_urls")
        expect_urls(self.follower_urls, "follower_urls")
        for name in ("ledger_url", "ethereum_url"):
            expect(getattr(self, name), str | None, name, "a URL")
        expect(self.root_certificates, bytes | None, "root_certificates", "bytes")


class Members:
    """Those of the pinned committee have their numbers here, and later ones the next free.

    Given `followers`, it holds those instead, whatever the committee.
    """

    def __init__(
        self, verifier: Verifier, options: Options, catch_up: CatchUp, followers: Sequence[str] = ()
    ) -> None:
        self._are_followers = bool(followers)
        self._committee = verifier.committees.pinned
        members = () if followers else self._committee.members
        self.verifier = verifier
        self.options = options
        self.timers = Timers()
        self.catch_up = catch_up
        self._copies = CopyBudget()
        self.servers: list[Server] = []
        self.streams: list[Stream] = []
        self._by_listed_url: dict[str, int] = {}
        self._round_trip_s: list[float] = []
        self._backoff_until: list[float] = []
        for number, member in enumerate(members):
            self._add(member.url, options.member_urls.get(number, member.url))
        for url in followers:
            self._add(url, url)
        # Shuffled, so that clients with nothing to go by do not all choose member 0.
        self._order = random.sample(range(len(self.servers)), len(self.servers))
        self._check_again = asyncio.Event()
        self._health_checker = asyncio.create_task(self._check_health())
        self._answered = asyncio.Event()
        self._sort()

    def _add(self, listed_url: str, url: str) -> None:
        options = self.options
        server = Server(url, "Member", options.root_certificates)
        self._by_listed_url.setdefault(listed_url, len(self.servers))
        self.servers.append(server)
        token, kind = options.token, options.certificate
        on_confirmed = partial(self._on_confirmed, len(self.streams))
        self.streams.append(Stream(server, self.verifier, self.catch_up, token, kind, on_confirmed))
        self._round_trip_s.append(math.inf)
        self._backoff_until.append(0.0)

    def current(self) -> list[int]:
        """The members of the newest committee, nearest first."""
        if self._committee is not self.verifier.committee:
            self._move_to(self.verifier.committee)
        return self._order

    def seated(self) -> list[Server]:
        """The servers of those."""
        return [self.servers[member] for member in self.current()]

    def _move_to(self, committee: Committee) -> None:
        urls = set() if self._are_followers else {member.url for member in committee.members}
        for url in urls - self._by_listed_url.keys():
            # A URL that cannot be dialled makes its member one of the faulty.
            with suppress(ValueError):
                self._add(url, url)
        seated = [self._by_listed_url[url] for url in urls if url in self._by_listed_url]
        self._committee, self._order = committee, random.sample(seated, len(seated)) or self._order
        self._sort()
        self._check_again.set()

    def in_turn(self) -> Iterator[Server]:
        """The current members' servers, round and round."""
        for turn in count():
            members = sorted(self.current())
            yield self.servers[members[turn % len(members)]]

    async def ready(self) -> None:
        """Waits for the nearest member's answer, but not for long: there may be none."""
        with suppress(TimeoutError):
            async with asyncio.timeout(self.options.hedge_after_s):
                await self._answered.wait()

    def first(self) -> int:
        """Is `in_order()[0]`, faster."""
        member = self.current()[0]
        return member if self._backoff_until[member] <= time.monotonic() else self.in_order()[0]

    def in_order(self) -> list[int]:
        now, order = time.monotonic(), self.current()
        available = [member for member in order if self._backoff_until[member] <= now]
        backing_off = [member for member in order if self._backoff_until[member] > now]
        if len(backing_off) > self._committee.max_faulty:
            self.catch_up.suspect_a_change()
        return available + sorted(backing_off, key=self._backoff_until.__getitem__)

    def back_off(self, member: int, seconds: float) -> None:
        until = time.monotonic() + min(seconds, _BACKOFF_S)
        self._backoff_until[member] = max(self._backoff_until[member], until)

    def failed(self, member: int) -> None:
        """Backs off from a member that failed or timed out, and checks the health of the others."""
        self.back_off(member, _BACKOFF_S)
        self._check_again.set()

    def may_copy(self, holders: Collection[int]) -> bool:
        """Whether a transaction that these members have not answered may go to one more now."""
        return not holders or self._copies.take(
            holders, self._committee.max_faulty, time.monotonic()
        )

    def _on_confirmed(self, member: int, transactions: int) -> None:
        self._copies.on_confirmed(member, transactions, time.monotonic())

    async def close(self) -> None:
        self._health_checker.cancel()
        await asyncio.wait([self._health_checker])
        for stream, server in zip(self.streams, self.servers, strict=True):
            await stream.close()
            await server.channel.close()

    async def _check_health(self) -> None:
        """Finds the silent all at once, where hedging would take half a second for each.

        It backs off from them until they answer, so no transaction is spent on finding that out.
        """
        asked = list(self.current())
        while True:
            self._check_again.clear()
            answered = await asyncio.gather(*map(self._probe, asked))
            silent = [member for member, did in zip(asked, answered, strict=True) if not did]
            await asyncio.sleep(_HEALTH_CHECK_S)
            if not silent:
                await self._check_again.wait()
            # First, as a change of committee is a reason to check again.
            current = list(self.current())
            asked = current if self._check_again.is_set() else silent

    async def _probe(self, member: int) -> bool:
        start = time.monotonic()
        try:
            status = await self.servers[member].call(
                "Status", StatusRequest(), MemberStatus, _HEALTH_CHECK_S
            )
        except Refusal:
            self.back_off(member, 3 * _HEALTH_CHECK_S)
            return False
        # Measured once, so that the choice of member does not flap.
        if self._round_trip_s[member] == math.inf:
            self._round_trip_s[member] = time.monotonic() - start
            limit_s = max(self.options.hedge_after_s / 5, 2 * HEARTBEAT_S)
            self.streams[member].silence_limit_s = limit_s + self._round_trip_s[member]
            self._sort()
            self._answered.set()
        if status.fingerprint and status.fingerprint != self._committee.fingerprint:
            await self.catch_up.learn_from(self.servers[member])
        return True

    def _sort(self) -> None:
        prefer = () if self._are_followers else self.options.prefer
        rank = {member: place for place, member in enumerate(prefer)}
        self._order.sort(key=lambda m: (rank.get(m, len(rank)), self._round_trip_s[m]))
