"""The client, with its calls to the members: submitting, looking up and following."""

import asyncio
import time
from collections import Counter, deque
from collections.abc import AsyncGenerator, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Self

from ._arguments import expect, expect_key, expect_seconds, expect_transaction
from ._bulk import BulkSubmission
from ._chain import Batch, CertificateKind, CertifiedHeader, Preconfirmation
from ._committee import Committee
from ._encoding import U64_MAX, Position
from ._epochs import Committees
from ._errors import Invalid, Refusal, SafetyViolation, require
from ._evidence import Claim
from ._excerpt import Excerpt
from ._fate import Fates
from ._feed import Feed, Start
from ._ledger_calls import POLL_S, is_absent, lookup_request, require_about
from ._members import Members, Options
from ._newest import Newest
from ._ordered import OrderedStream
from ._pages import Page, pages
from ._rpc import as_refusal
from ._settling import Settling, expect_preconfirmation
from ._submit import Outcome, Submission
from ._transaction import RemoteKey, SenderKey, Transaction, default_lifetime_ms
from .v1 import follower_pb2, member_pb2

_MAX_SENDERS = 100
# It doubles with each look-up that finds nothing.
_FIRST_UPGRADE_PAUSE_S = 0.025
# How long a loop that only calls `send` may keep the event loop to itself.
_MAX_TURN_S = 0.001
_MAX_YIELDS = 32
_MAX_WOKEN = 64


class Client(Settling, Fates):
    """Talks to the members and the ledger, and verifies all that it returns.

    Make it inside an event loop, and use it with `async with`. It follows changes of committee,
    and adds what it learns to the `Committees` that it was given, if any.
    """

    def __init__(self, committee: Committee | Committees, options: Options | None = None) -> None:
        super().__init__(committee, options)
        options = self.options
        self._sources = self._members
        if options.follower_urls:
            self._sources = Members(self.verifier, options, self._catch_up, options.follower_urls)
        self._newest = Newest(self._sources)
        self._has_room = asyncio.Event()
        self._in_flight: dict[Submission | BulkSubmission, int] = {}
        self._streams: Counter[OrderedStream] = Counter()
        self._room = options.max_in_flight
        self._waiting: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._first_in_line = asyncio.Lock()
        self._admitting: asyncio.Task[None] | None = None
        self._yield_at = 0.0

    async def __aenter__(self) -> Self:
        await self._members.ready()
        return self

    async def __aexit__(self, *_: object) -> None:
        """Cancels what is still in flight. Those transactions may yet be sequenced."""
        for submission in self._in_flight:
            submission.outcome.cancel()
        for stream in list(self._streams):
            stream.close()
        self._newest.close()
        for servers in {self._members, self._sources}:
            await servers.close()
        await self._catch_up.close()
        for ledger in self._ledgers.values():
            await ledger.channel.close()

    async def submit(self, transaction: Transaction) -> Outcome:
        """Sends a transaction, to as many members as it takes, and waits for the outcome."""
        return await (await self.send(transaction))

    async def send(
        self, transaction: Transaction, *, deadline_s: float | None = None
    ) -> asyncio.Future[Outcome]:
        """Like `submit`, but returns a future as soon as there is room in flight.

        The log may have transactions in another order than they were sent in: see `stream`.
        `deadline_s` replaces that of the options.
        """
        if deadline_s is not None:
            expect_seconds(deadline_s, "deadline_s")
        await self._admit(transaction)
        submission = Submission(self._members, transaction, self._on_end, deadline_s=deadline_s)
        self._in_flight[submission] = 1
        self._room -= 1
        return submission.outcome

    async def send_all(self, transactions: Sequence[Transaction]) -> asyncio.Future[list[Outcome]]:
        """Like `send` for each transaction, but cheaper: one future lists all their outcomes.

        They take up room in flight until the last of them has its outcome.
        """
        transactions = tuple(transactions)
        if len(transactions) > self.options.max_in_flight:
            raise ValueError("these are more transactions than max_in_flight: send fewer at once")
        self._catch_up.check_running()
        self._check_signatures(transactions)
        await self._wait_for_room(len(transactions))
        submission = BulkSubmission(self._members, transactions, self._on_end)
        self._in_flight[submission] = len(transactions)
        self._room -= len(transactions)
        return submission.outcome

    def stream(
        self, key: SenderKey | RemoteKey, *, lifetime_ms: int | None = None
    ) -> OrderedStream:
        """A new stream, whose transactions keep their order through any failover.

        It signs with `key`, by default with a minute to live.
        """
        expect(key, SenderKey | RemoteKey, "the key", "a SenderKey or a RemoteKey")
        if lifetime_ms is None:
            lifetime_ms = default_lifetime_ms(self.committee)
        expect(lifetime_ms, int, "lifetime_ms", "a whole number")
        if not 0 < lifetime_ms <= self.committee.parameters.max_lifetime_ms:
            raise ValueError("lifetime_ms must be from 1 to the network's max_lifetime_ms")
        return OrderedStream(
            self._members,
            key,
            lifetime_ms,
            self._admit_to,
            self._on_end_in,
            self._restarts.streamed,
        )

    async def _admit(self, transaction: Transaction) -> None:
        self._catch_up.check_running()
        self._check_signatures((transaction,))
        if self._room < 1 or self._is_anyone_waiting() or time.monotonic() >= self._yield_at:
            await self._wait_for_room(1)

    async def _admit_to(self, stream: OrderedStream, transaction: Transaction) -> None:
        await self._admit(transaction)
        self._streams[stream] += 1
        self._room -= 1

    def _on_end_in(self, stream: OrderedStream) -> None:
        self._streams[stream] -= 1
        if not self._streams[stream]:
            del self._streams[stream]
        self._room += 1
        self._has_room.set()

    def _check_signatures(self, transactions: Sequence[Transaction]) -> None:
        """Done before sending, so that its cost slows the sender and does not delay the answers.

        A bad one is still sent: members refuse it, or confirm a correctly signed copy.
        """
        for transaction in transactions:
            expect_transaction(transaction)
            if not transaction.well_signed:
                with suppress(Invalid):
                    transaction.verify_signed(self.committee)

    async def _wait_for_room(self, count: int) -> None:
        """Lets the event loop run, and serves callers in the order in which they came."""
        if self._is_anyone_waiting():
            turn = asyncio.get_running_loop().create_future()
            self._waiting.append((count, turn))
            self._admitting = self._admitting or asyncio.create_task(self._admit_waiting())
            await turn
            return
        async with self._first_in_line:
            # The first submission always comes this way.
            await self._catch_up.give_the_ledger_a_head_start()
            await self._let_the_loop_run()
            while self._room < count:
                self._has_room.clear()
                await self._has_room.wait()

    def _is_anyone_waiting(self) -> bool:
        return self._admitting is not None or self._first_in_line.locked()

    async def _let_the_loop_run(self) -> None:
        if (overdue_s := time.monotonic() - self._yield_at) >= 0:
            # Reading one response takes several turns. With too few, answers would wait unread
            # until their transactions were hedged.
            for _ in range(min(1 + int(overdue_s / _MAX_TURN_S * 2), _MAX_YIELDS)):
                await asyncio.sleep(0)
            self._yield_at = time.monotonic() + _MAX_TURN_S

    async def _admit_waiting(self) -> None:
        """Wakes callers in groups. One for each turn of the loop would be one for each request."""
        try:
            async with self._first_in_line:
                await self._catch_up.give_the_ledger_a_head_start()
                while self._waiting:
                    await self._let_the_loop_run()
                    self._has_room.clear()
                    # Those who are woken take their room before this goes on.
                    await (asyncio.sleep(0) if self._wake_group() else self._has_room.wait())
        finally:
            self._admitting = None

    def _wake_group(self) -> bool:
        """False if the first caller lacks room."""
        room = self._room
        for served in range(min(len(self._waiting), _MAX_WOKEN)):
            count, turn = self._waiting[0]
            if not turn.cancelled():
                if (room := room - count) < 0:
                    # If it gives up, a later caller may fit.
                    turn.remove_done_callback(self._look_again)
                    turn.add_done_callback(self._look_again)
                    return served > 0
                turn.set_result(None)
            self._waiting.popleft()
        return True

    def _look_again(self, _: object) -> None:
        self._has_room.set()

    def _on_end(self, submission: Submission | BulkSubmission) -> None:
        self._room += self._in_flight.pop(submission)
        self._has_room.set()

    async def lookup(self, key: bytes | Position) -> Preconfirmation | None:
        """Finds a transaction by its id or position. The certificate is final.

        None means that more than f members know of none now: ids are forgotten some time after
        their expiry, and then only `inclusion` finds them. Otherwise it raises `Refusal`.
        """
        expect_key(key)
        await self._catch_up.give_the_ledger_a_head_start()
        while True:
            # What retired members do not know, their successors may.
            asked = self.committee
            try:
                found = await self._lookup(key)
                if found or asked is self.committee:
                    return found
            except Refusal:
                await self._catch_up.has_asked_ledger.wait()
                self._catch_up.check_running()
                if asked is self.committee:
                    raise

    async def _lookup(self, key: bytes | Position) -> Preconfirmation | None:
        self._catch_up.check_running()
        refusals: list[Refusal] = []
        for member in self._members.in_order():
            server = self._members.servers[member]
            try:
                response = await server.call(
                    "Lookup", lookup_request(key), member_pb2.LookupResponse, self.options.silence_s
                )
                with as_refusal():
                    verify = self.verifier.preconfirmation
                    found = await self._catch_up.verified(server, verify, response.preconfirmation)
                    found.certified.as_final()
                    require_about(found, key)
                    # Without it the proof is still valid, but shows nobody what was paid.
                    require(found.transaction is not None, "malformed", "it has no transaction")
                return found
            except Refusal as refusal:
                refusals.append(refusal)
                if refusal.code in ("unreachable", "internal"):
                    self._members.failed(member)
            if sum(map(is_absent, refusals)) > self.committee.max_faulty:
                return None
        raise _commonest_reason(refusals, self.committee.max_faulty)

    async def upgrade(self, held: Preconfirmation) -> Preconfirmation:
        """Waits, without limit, for the same pre-confirmation with a final certificate.

        It comes from a member, or else from the ledger. A false one raises `SafetyViolation`. It
        is presented to a restart. If that keeps its position, the result has another header.
        """
        expect_preconfirmation(held)
        async with self._restarts.minding(held):
            try:
                return await self._upgrade_unchanged(held)
            except SafetyViolation:
                if kept := await self._in_a_bridge(held):
                    return kept
                raise

    async def _in_a_bridge(self, held: Preconfirmation) -> Preconfirmation | None:
        """None if no restart keeps its position (Z9), so that a rival header proves it false."""
        while True:
            try:
                final = await self.final_round()
                if proof := await self._kept(held):
                    certified = await self._settled_header(proof.header.height)
                    if certified.header == proof.header:
                        return replace(held, certified=certified, slot=proof.slot)
                elif not (final and await self._restarts.may_yet_keep(held, final)):
                    return None
            except Refusal as refusal:
                # Only the ledger can tell how an epoch has ended.
                with suppress(Refusal):
                    await self.refresh_committees()
                has_ended = self.committees.closing(held.certified.header.epoch)
                if refusal.retry.is_final or refusal.code == "pruned" or not has_ended:
                    return None
            await asyncio.sleep(POLL_S)

    async def _upgrade_unchanged(self, held: Preconfirmation) -> Preconfirmation:
        pause_s = _FIRST_UPGRADE_PAUSE_S
        while held.kind == CertificateKind.EARLY:
            with suppress(Refusal):
                if final := await self._final_for(held, ask_ledger=pause_s == POLL_S):
                    return replace(held, certified=final)
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, POLL_S)
        return held

    async def _final_for(self, held: Preconfirmation, ask_ledger: bool) -> CertifiedHeader | None:
        header, found = held.certified.header, None
        with suppress(Refusal):
            found = await self.lookup(held.position)
        if found:
            claim = Claim.of(found)
        elif ask_ledger and await self._honoured(held):
            claim = Claim(await self._settled_header(header.height))
        else:
            return None
        await self._refute(held, claim)
        return claim.certified.as_final() if claim.certified.header == header else None

    def follow(self, start: Start = None) -> AsyncGenerator[Batch, None]:
        """Every batch, once and in order, from whichever member serves it.

        It starts at a height, or after a certified header or its bytes, or at the newest batch.
        Raises `SafetyViolation` at a fork, or if a round of the ledger settles another log. Raises
        `Refusal` if the start is pruned. It waits while no member has the next batch.
        """
        verify = self.verifier.batch
        return Feed(self._sources, self._newest, self._poll_round, verify, False, start).items()

    def follow_headers(self, start: Start = None) -> AsyncGenerator[CertifiedHeader, None]:
        """Like `follow`, without the transactions."""
        verify = self.verifier.certified_header
        return Feed(self._sources, self._newest, self._poll_round, verify, True, start).items()

    def follow_senders(
        self, senders: Iterable[bytes], start: Start = None
    ) -> AsyncGenerator[Excerpt, None]:
        """Like `follow`, with only the entries of these public keys, and a proof of each.

        It needs `Options.follower_urls`. A follower can leave an entry out unnoticed.
        """
        keys = self._chosen(senders)
        verify = partial(self.verifier.excerpt, senders=keys)
        feed = Feed(self._sources, self._newest, self._poll_round, verify, False, start, keys)
        return feed.items()

    def find_entries(
        self,
        senders: Iterable[bytes],
        *,
        since_ms: int = 0,
        until_ms: int | None = None,
        from_height: int = 1,
    ) -> AsyncGenerator[Page, None]:
        """What these public keys have from the log time `since_ms` to just before `until_ms`.

        It needs `Options.follower_urls`. To resume, give the last page's `next_height`. A follower
        can leave an entry out unnoticed, so absence from the pages proves nothing.
        """
        until_ms = U64_MAX if until_ms is None else until_ms
        for name, value in (
            ("since_ms", since_ms),
            ("until_ms", until_ms),
            ("from_height", from_height),
        ):
            expect(value, int, name, "a whole number")
        request = follower_pb2.FindEntriesRequest(
            senders=self._chosen(senders),
            since_ms=since_ms,
            until_ms=until_ms,
            height=max(from_height, 1),
        )
        return pages(self._sources, request)

    def _chosen(self, senders: Iterable[bytes]) -> frozenset[bytes]:
        keys = frozenset(senders)
        are_keys = all(isinstance(key, bytes) and len(key) == 32 for key in keys)
        if not (are_keys and 0 < len(keys) <= _MAX_SENDERS):
            raise ValueError(f"senders must list 1 to {_MAX_SENDERS} public keys of 32 bytes")
        if not self.options.follower_urls:
            raise Refusal("unknown_path", "only followers serve this: set Options.follower_urls")
        return keys

    def staleness_s(self, log_time_ms: int) -> float:
        """How far behind a reader is whose last batch has this log time.

        It is measured against this machine's clock, or against the newest header that a member has
        proved to be certified if that is later. So no member can make it smaller.
        """
        present_ms = max(time.time() * 1000, self._newest.log_time_ms)
        return max(present_ms - log_time_ms, 0) / 1000


def _commonest_reason(refusals: list[Refusal], max_faulty: int) -> Refusal:
    """Why a look-up got no answer. A "never" takes more than f members, or it may be false."""
    codes = Counter(refusal.code for refusal in refusals)
    reasons = [
        refusal
        for refusal in refusals
        if not is_absent(refusal)
        and (not refusal.retry.is_final or codes[refusal.code] > max_faulty)
    ]
    no_reason = Refusal("internal", "the members do not agree on why they refuse")
    return max(reasons, key=lambda refusal: codes[refusal.code], default=no_reason)
