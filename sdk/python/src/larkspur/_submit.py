"""One submission: failover, hedging, and when a refusal is accepted."""

import asyncio
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from ._chain import Preconfirmation
from ._errors import Refusal, Retry
from ._members import Members
from ._stream import Attempt
from ._transaction import Transaction

# Faults of the bytes themselves: no member can have taken them, whatever its clock says.
PERMANENT = {"malformed", "oversized", "bad_signature", "wrong_network", "ledger_only"}
# Answers after which the member may still have the transaction.
IN_DOUBT = {"unreachable", "pending", "shutting_down", "no_seat", "internal"}
# Bounds on the pause before a member that refused is asked again.
_MIN_PAUSE_S = 0.1
_MAX_PAUSE_S = 5.0


@dataclass(frozen=True, slots=True)
class Confirmed:
    """The transaction has a position. The pre-confirmation is verified.

    It includes the transaction, unless this copy's signature is bad and another was sequenced.
    """

    transaction: Transaction
    preconfirmation: Preconfirmation


@dataclass(frozen=True, slots=True)
class Refused:
    """More than f members refused, and no member that was asked can honestly have taken it.

    A faulty member may refuse and pass it on all the same, and an earlier submission of the same
    bytes may have succeeded. Sending them again is safe; signing a replacement is not.
    """

    transaction: Transaction
    refusal: Refusal


@dataclass(frozen=True, slots=True)
class Unknown:
    """No proof came. It may have a position, or gain one: send the same bytes again."""

    transaction: Transaction
    last_refusal: Refusal | None


Outcome = Confirmed | Refused | Unknown


def pause_after_s(refusal: Refusal) -> float:
    return min(max(refusal.retry_after_ms / 1000, _MIN_PAUSE_S), _MAX_PAUSE_S)


class Submission:
    """Driven by answers and one timer. Cancelling `outcome` ends it."""

    def __init__(
        self,
        members: Members,
        transaction: Transaction,
        on_end: Callable[["Submission"], None],
        adopted: tuple[Attempt, float] | None = None,
        deadline_s: float | None = None,
    ) -> None:
        """`adopted` is a first attempt that is already under way, and the time when it began."""
        self._members = members
        self._transaction = transaction
        self._on_end = on_end
        self._deadline_s = members.options.deadline_s if deadline_s is None else deadline_s
        self._loop = asyncio.get_running_loop()
        self._start = self._loop.time()
        self._open: dict[int, Attempt] = {}
        self._refusals: dict[int, Refusal] = {}
        self._ask_again_at: dict[int, float] = {}
        self._last_refusal: Refusal | None = None
        self._in_doubt = False
        # The members that say that it has a position, and cannot prove it.
        self._sequenced: dict[int, Refusal] = {}
        self.outcome: asyncio.Future[Outcome] = self._loop.create_future()
        self.outcome.add_done_callback(self._clean_up)
        if adopted:
            attempt, self._start = adopted
            self._open[attempt.member], attempt.answer = attempt, self._answer
            attempt.on_silence = self._on_silence
        else:
            self._ask(members.first())
        wait_s = min(members.options.hedge_after_s, self._deadline_s)
        self._timer = members.timers.call_at(self._start + wait_s, self._on_timer)

    def _answer(self, attempt: Attempt, answer: Preconfirmation | Refusal) -> None:
        member = attempt.member
        del self._open[member]
        if self.outcome.done():
            return
        if isinstance(answer, Preconfirmation):
            self._end(Confirmed(self._transaction, answer))
            return
        self._last_refusal = answer
        pause_s = pause_after_s(answer)
        self._ask_again_at[member] = self._loop.time() + pause_s
        if answer.code == "already_sequenced":
            self._sequenced[member], self._in_doubt = answer, True
        elif answer.code in IN_DOUBT:
            self._in_doubt |= attempt.number is not None
            self._members.failed(member)
        else:
            self._refusals[member] = answer
            if not answer.retry.is_final:
                self._members.back_off(member, pause_s)
        self._step()

    def _on_timer(self) -> None:
        for member in self._open:
            self._members.failed(member)
        self._step()

    def _on_silence(self, attempt: Attempt) -> None:
        self._members.failed(attempt.member)
        self._step()

    def _step(self) -> None:
        """Ends the submission, or asks one more member and sets the timer."""
        if self.outcome.done():
            return
        options, now = self._members.options, self._loop.time()
        left_s = self._start + self._deadline_s - now
        if self._sequenced and len(self._sequenced) > self._members.verifier.committee.max_faulty:
            self._end(Unknown(self._transaction, next(iter(self._sequenced.values()))))
        elif refusal := self._accepted_refusal(now):
            self._end(Refused(self._transaction, refusal))
        elif lasting := [it for it in self._agreed_refusals() if it.retry == Retry.NEVER]:
            # A member may have it, but sending it again cannot help.
            self._end(Unknown(self._transaction, lasting[0]))
        elif left_s <= 0:
            self._end(Unknown(self._transaction, self._last_refusal))
        else:
            wait_s = options.hedge_after_s if self._ask_one_more(now) else _MIN_PAUSE_S
            self._timer.pop(self._on_timer, None)
            self._timer = self._members.timers.call_at(now + min(wait_s, left_s), self._on_timer)

    def _ask_one_more(self, now: float) -> bool:
        """False if no member is ready to be asked."""
        candidates = self._members.in_order()
        if self._ask_again_at:
            # Those not yet asked come first, or a quick Byzantine member could shut out the honest.
            candidates.sort(key=lambda member: self._ask_again_at.get(member, 0))
        for member in candidates:
            if member not in self._open and self._ask_again_at.get(member, 0) <= now:
                if self._members.may_copy(self._open):
                    self._ask(member)
                return True
        return False

    def _ask(self, member: int) -> None:
        attempt = Attempt(self._transaction, member, self._answer, self._on_silence)
        self._open[member] = attempt
        self._members.streams[member].send(attempt)

    def _agreed_refusals(self) -> list[Refusal]:
        codes = Counter(refusal.code for refusal in self._refusals.values())
        verifier = self._members.verifier
        return [r for r in self._refusals.values() if codes[r.code] > verifier.committee.max_faulty]

    def _accepted_refusal(self, now: float) -> Refusal | None:
        """A refusal is accepted only from more than f members, because one of them is honest."""
        committee, current = self._members.verifier.committee, self._members.current()
        # Any number of retired members may be faulty.
        self._refusals = {m: refusal for m, refusal in self._refusals.items() if m in current}
        if len(self._refusals) <= committee.max_faulty:
            return None
        agreed = self._agreed_refusals()
        if permanent := [refusal for refusal in agreed if refusal.code in PERMANENT]:
            return permanent[0]
        if self._in_doubt or any(attempt.number is not None for attempt in self._open.values()):
            return None
        if final := [refusal for refusal in agreed if refusal.retry.is_final]:
            return final[0]
        all_asked = (self._ask_again_at.keys() | self._open.keys()).issuperset(current)
        if all_asked and now >= self._start + self._members.options.refuse_after_s:
            # Without agreement a Byzantine member's "never" must not become the advice.
            transient = [r for r in self._refusals.values() if not r.retry.is_final]
            return next(iter(agreed or transient), None)
        return None

    def _end(self, outcome: Outcome) -> None:
        # Not left to the future's callback: by then a stream could have sent what we call refused.
        self.outcome.remove_done_callback(self._clean_up)
        self._clean_up()
        self.outcome.set_result(outcome)

    def _clean_up(self, _cancelled: object = None) -> None:
        self._timer.pop(self._on_timer, None)
        for member, attempt in self._open.items():
            self._members.streams[member].withdraw(attempt)
        # Attempts refer back to this submission, and only the slow collector frees cycles.
        self._open.clear()
        self._on_end(self)
