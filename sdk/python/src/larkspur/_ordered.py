"""A stream of transactions that get their positions in order, or not at all.

All that is unconfirmed goes to one member, in order. When the oldest, the *head*, is refused or
late there, all of it goes to another (go-back-N).

The order rests on two rules, and on no member. A transaction that is signed to follow the one
before it may be sent at once, as the committee enforces that order. Any other is held back until it
is the head. And a stream never skips a transaction, since whoever has seen that one could submit it
behind the later ones: if one ends unconfirmed, the stream is *broken*.
"""

import asyncio
import math
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from ._chain import Preconfirmation
from ._errors import Refusal
from ._members import Members
from ._stream import Attempt
from ._streamed import Streamed
from ._submit import IN_DOUBT, PERMANENT, Confirmed, Outcome, Refused, Unknown, pause_after_s
from ._transaction import ID_BYTES, Draft, RemoteKey, SenderKey, Transaction, draft

_TICK_S = 0.02
# What a member is still offered after refusals have halved the window. It doubles in one wait.
_MIN_WINDOW = 64
# Each member that is late doubles the wait for the next, up to this many times `hedge_after_s`, so
# a committee that is slow as a whole is not sent everything over and over.
_MAX_PATIENCE = 4
_PATIENCE_LASTS_S = 10.0
# A stream that signs more often than this cannot wait for each confirmation in turn.
_BUSY_MS = 100


@dataclass(eq=False, slots=True)
class Item:
    """One transaction of a stream, until it has its outcome."""

    transaction: Transaction
    outcome: asyncio.Future[Outcome]
    names_previous: bool
    deadline_at: float
    sent_at: float = math.inf
    has_ended: bool = False
    in_doubt: bool = False
    last_refusal: Refusal | None = None
    open: dict[int, Attempt] = field(default_factory=dict)
    """By member. A member that was left keeps its copy, and its confirmation still counts."""
    refusals: dict[int, Refusal] = field(default_factory=dict)


class OrderedStream:
    """Made by `Client.stream`. The log has its transactions in the order sent, with no gaps.

    Each is tried until it is confirmed, or until `Options.deadline_s`. If one ends unconfirmed, the
    stream is broken: all later ones end at once, and nothing more is sent.
    """

    def __init__(
        self,
        members: Members,
        key: SenderKey | RemoteKey,
        lifetime_ms: int,
        admit: Callable[["OrderedStream", Transaction], Awaitable[None]],
        release: Callable[["OrderedStream"], None],
        streamed: Streamed,
    ) -> None:
        self._members, self._key, self._lifetime_ms = members, key, lifetime_ms
        self._admit, self._release, self._streamed = admit, release, streamed
        self._loop = asyncio.get_running_loop()
        self._is_broken = False
        self._last_signed: Draft | None = None
        self._last_signed_ms = 0
        self._last_sent: bytes | None = None
        # The head and those that have followed it to `_member`, and then the rest.
        self._sent: deque[Item] = deque()
        self._unsent: deque[Item] = deque()
        # For each open attempt: its item, and whether that was the head when it was sent.
        self._attempts: dict[Attempt, tuple[Item, bool]] = {}
        self._member: int | None = None
        # Whether `_member` has refused one, so that it would refuse all later ones too.
        self._has_gap = False
        # Whether it left the last member for being silent or late, or while it was probing.
        self._is_hedging = False
        # Whether `_member` has confirmed nothing since then. It may be as silent as the last.
        self._is_probing = False
        self._window = members.options.max_in_flight
        self._ask_again_at: dict[int, float] = {}
        self._patience, self._late_at = 1, -math.inf
        self._timer: asyncio.TimerHandle | None = None

    @property
    def is_broken(self) -> bool:
        """Whether a transaction has ended unconfirmed, so that nothing more will be sent."""
        return self._is_broken

    def sign(self, payload: bytes) -> Transaction:
        """Signs the next transaction, as committee-only. Send all that you sign, in that order.

        It names the one before, unless that would cost it more than half of its lifetime, or the
        payload has no room for the id. With a lifetime under 2 s, a busy stream's transactions may
        expire up to a second later, so that they can be named.
        """
        if isinstance(self._key, RemoteKey):
            raise TypeError("with a RemoteKey, use `await stream.sign_async(payload)`")
        return self._key._complete(self._next(payload))

    def sign_async(self, payload: bytes) -> Awaitable[Transaction]:
        """`sign`, for a `RemoteKey`. If one fails, send none of the later ones.

        The transaction takes its place in the stream at once, so many can be signed together.
        """
        if isinstance(self._key, SenderKey):
            (signed := self._loop.create_future()).set_result(self.sign(payload))
            return signed
        return self._key._complete(self._next(payload))

    def _next(self, payload: bytes) -> Draft:
        committee, previous, after = self._members.verifier.committee, self._last_signed, None
        expiry_ms = self._next_expiry_ms(committee.parameters.max_lifetime_ms)
        if previous and len(payload) + ID_BYTES <= committee.parameters.max_payload_bytes:
            left_ms = previous.expiry_ms // 1000 * 1000 - self._last_signed_ms
            after = previous.id if left_ms >= self._lifetime_ms / 2 else None
        self._last_signed = draft(
            committee,
            self._key.public,
            payload,
            committee_only=True,
            after=after,
            expiry_ms=expiry_ms,
        )
        return self._last_signed

    def _next_expiry_ms(self, max_lifetime_ms: int) -> int:
        """Rounded down to a whole second, it is the deadline of the transaction that names it."""
        now_ms, lifetime_ms = time.time_ns() // 1_000_000, self._lifetime_ms
        is_busy, self._last_signed_ms = now_ms - self._last_signed_ms < _BUSY_MS, now_ms
        if is_busy and lifetime_ms < 2000:
            needed_ms = math.ceil((now_ms + _BUSY_MS + lifetime_ms // 2) / 1000) * 1000 - now_ms
            lifetime_ms = max(lifetime_ms, min(needed_ms, max_lifetime_ms // 2))
        return now_ms + lifetime_ms

    async def send(self, transaction: Transaction) -> asyncio.Future[Outcome]:
        """Returns a future as soon as there is room in flight. Cancelling that withdraws nothing.

        A transaction that names the one before it goes out at once. Any other waits until all
        before it are confirmed.
        """
        await self._admit(self, transaction)
        names_previous = self._last_sent is not None and transaction.after == self._last_sent
        deadline_at = self._loop.time() + self._members.options.deadline_s
        item = Item(transaction, self._loop.create_future(), names_previous, deadline_at)
        self._last_sent = transaction.id
        if self._is_broken:
            self._end_behind_a_break(item)
        else:
            self._unsent.append(item)
            self._advance()
            self._timer = self._timer or self._loop.call_later(_TICK_S, self._on_tick)
        return item.outcome

    def close(self) -> None:
        """Breaks the stream, and cancels its futures. What was sent may yet be sequenced."""
        for item in (*self._sent, *self._unsent):
            item.outcome.cancel()
        self._break()

    def _head(self) -> Item | None:
        for queue in (self._sent, self._unsent):
            while queue and queue[0].has_ended:
                queue.popleft()
            if queue:
                return queue[0]
        return None

    def _advance(self) -> None:
        """Ends the head or moves it if it must, and sends all that can follow it."""
        if (head := self._head()) is None:
            self._member = None
            return
        if head.refusals and (outcome := self._verdict(head)):
            self._end(head, outcome)
            self._break()
            return
        if self._member is not None and self._sent and self._member not in head.open:
            self._leave(is_suspect=False)
        if self._member is None:
            self._choose()
        # With nothing in flight there is no gap: the refusal was of a copy that was left behind.
        self._has_gap &= bool(self._sent)
        window = min(self._window, _MIN_WINDOW) if self._is_probing else self._window
        while self._member is not None and self._unsent and len(self._sent) < window:
            item = self._unsent[0]
            if self._sent and (self._has_gap or not (item.names_previous or item.has_ended)):
                break
            if self._is_hedging and not self._members.may_copy(item.open):
                break
            self._sent.append(self._unsent.popleft())
            if not item.has_ended:
                self._ask(self._member, item, is_head=item is head)

    def _leave(self, is_suspect: bool) -> None:
        assert self._member is not None
        # Only a confirmation shows that the link works. A call that stays silent ends as a refusal.
        self._is_hedging = self._is_probing = is_suspect or self._is_probing
        self._rest(self._member, _TICK_S)
        self._unsent.extendleft(reversed(self._sent))
        self._sent.clear()
        self._member = None

    def _rest(self, member: int, seconds: float) -> None:
        until = self._loop.time() + seconds
        self._ask_again_at[member] = max(until, self._ask_again_at.get(member, 0))

    def _choose(self) -> None:
        """Those that it left longest ago come first, so a quick faulty one shuts out no other."""
        now, left = self._loop.time(), self._ask_again_at
        self._ask_again_at = {m: at for m, at in left.items() if now - at < _PATIENCE_LASTS_S}
        best = min(self._members.in_order(), key=lambda m: self._ask_again_at.get(m, 0))
        if self._ask_again_at.get(best, 0) <= now:
            self._member = best

    def _ask(self, member: int, item: Item, is_head: bool) -> None:
        if earlier := item.open.get(member):
            self._withdraw(item, earlier)
        attempt = Attempt(item.transaction, member, self._on_answer, self._on_silence)
        item.open[member], item.sent_at = attempt, self._loop.time()
        self._attempts[attempt] = (item, is_head)
        self._members.streams[member].send(attempt)

    def _withdraw(self, item: Item, attempt: Attempt) -> None:
        item.in_doubt |= attempt.number is not None
        del self._attempts[attempt]
        self._members.streams[attempt.member].withdraw(attempt)

    def _on_answer(self, attempt: Attempt, answer: Preconfirmation | Refusal) -> None:
        # A call that breaks answers all its attempts, even those withdrawn meanwhile.
        if (known := self._attempts.pop(attempt, None)) is None:
            return
        item, was_head = known
        del item.open[attempt.member]
        if isinstance(answer, Preconfirmation):
            self._window += 1
            self._is_probing &= attempt.member != self._member
            # No restart is possible on Ethereum.
            if not self._members.verifier.committee.contract:
                self._streamed.add(answer)
            self._end(item, Confirmed(item.transaction, answer))
        else:
            self._on_refusal(item, attempt, answer, was_head)
        self._advance()

    def _on_refusal(self, item: Item, attempt: Attempt, refusal: Refusal, was_head: bool) -> None:
        member, code = attempt.member, refusal.code
        item.last_refusal = refusal
        item.in_doubt |= code == "already_sequenced"
        if code in IN_DOUBT:
            item.in_doubt |= attempt.number is not None
            self._members.failed(member)
        elif was_head or code != "out_of_order":
            item.refusals[member] = refusal
        if member == self._member and not self._has_gap:
            self._has_gap = True
            self._rest(member, pause_after_s(refusal))
            if code not in IN_DOUBT:
                self._window = max(min(self._window, len(self._sent)) // 2, _MIN_WINDOW)

    def _on_silence(self, attempt: Attempt) -> None:
        if attempt.member == self._member:
            self._give_up_on_member()
            self._advance()

    def _give_up_on_member(self) -> None:
        assert self._member is not None
        self._members.failed(self._member)
        self._rest(self._member, self._members.options.hedge_after_s)
        self._leave(is_suspect=True)

    def _on_tick(self) -> None:
        now, self._timer = self._loop.time(), None
        if (head := self._head()) is None:
            return
        if now >= head.deadline_at:
            self._end(head, self._verdict(head, is_over=True) or _unknown(head))
            self._break()
            return
        if now - self._late_at > _PATIENCE_LASTS_S:
            self._patience = 1
        if (
            self._sent
            and now - head.sent_at >= self._patience * self._members.options.hedge_after_s
        ):
            self._patience, self._late_at = min(2 * self._patience, _MAX_PATIENCE), now
            self._give_up_on_member()
        self._advance()
        self._timer = self._loop.call_later(_TICK_S, self._on_tick)

    def _verdict(self, head: Item, is_over: bool = False) -> Outcome | None:
        """A code counts only from more than f members. Until the deadline, it must be final."""
        # Any number of retired members may be faulty.
        current = self._members.current()
        codes = Counter(each.code for member, each in head.refusals.items() if member in current)
        for refusal in head.refusals.values():
            # Nothing of this stream was before it, so its predecessor is missing or has expired.
            is_final = refusal.retry.is_final or refusal.code == "out_of_order"
            is_agreed = codes[refusal.code] > self._members.verifier.committee.max_faulty
            if is_agreed and (is_final or is_over):
                if refusal.code in PERMANENT or not _may_be_taken(head):
                    return Refused(head.transaction, refusal)
                return Unknown(head.transaction, refusal)
        return None

    def _break(self) -> None:
        self._is_broken = True
        for item in (*self._sent, *self._unsent):
            if not item.has_ended:
                self._end_behind_a_break(item)
        self._sent.clear()
        self._unsent.clear()

    def _end_behind_a_break(self, item: Item) -> None:
        why = Refusal("out_of_order", "an earlier transaction of its stream was not confirmed")
        self._end(item, _unknown(item) if _may_be_taken(item) else Refused(item.transaction, why))

    def _end(self, item: Item, outcome: Outcome) -> None:
        for attempt in item.open.values():
            self._withdraw(item, attempt)
        item.open.clear()
        item.has_ended = True
        if not item.outcome.done():
            item.outcome.set_result(outcome)
        self._release(self)


def _may_be_taken(item: Item) -> bool:
    return item.in_doubt or any(attempt.number is not None for attempt in item.open.values())


def _unknown(item: Item) -> Unknown:
    return Unknown(item.transaction, item.last_refusal)
