"""Many transactions submitted together, which costs less than a `Submission` for each."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from ._chain import Preconfirmation
from ._errors import Refusal
from ._members import Members
from ._stream import Attempt
from ._submit import Confirmed, Outcome, Submission
from ._transaction import Transaction


class BulkSubmission:
    """Handles only the common case, in which the first member confirms a transaction in time.

    Any other transaction is handed to a `Submission`, which has all the rules for failover and
    refusals. Cancelling `outcome` ends them all.
    """

    def __init__(
        self, members: Members, transactions: Sequence[Transaction], on_end: Callable[[Any], None]
    ) -> None:
        loop, member, answer = asyncio.get_running_loop(), members.first(), self._answer
        self._members = members
        self._on_end = on_end
        self._start = loop.time()
        self._stream = members.streams[member]
        on_silence = self._on_silence
        attempts = (Attempt(tx, member, answer, on_silence) for tx in transactions)
        self._indexes = {attempt: k for k, attempt in enumerate(attempts)}
        self._handed_over: list[Submission] = []
        self._outcomes: list[Any] = [None] * len(transactions)
        self._left = len(transactions)
        self.outcome: asyncio.Future[list[Outcome]] = loop.create_future()
        self.outcome.add_done_callback(self._clean_up)
        wait_s = min(members.options.hedge_after_s, members.options.deadline_s)
        self._timer = members.timers.call_at(self._start + wait_s, self._on_timer)
        self._stream.send(*self._indexes)
        if not transactions:
            self.outcome.set_result([])

    def _answer(self, attempt: Attempt, answer: Preconfirmation | Refusal) -> None:
        if isinstance(answer, Preconfirmation):
            self._record(self._indexes.pop(attempt), Confirmed(attempt.transaction, answer))
        elif not self.outcome.done():
            self._hand_over(attempt)
            attempt.answer(attempt, answer)

    def _on_silence(self, attempt: Attempt) -> None:
        if not self.outcome.done():
            self._hand_over(attempt)
            on_silence, attempt.on_silence = attempt.on_silence, None
            if on_silence:
                on_silence(attempt)

    def _on_timer(self) -> None:
        for attempt in list(self._indexes):
            self._hand_over(attempt)

    def _hand_over(self, attempt: Attempt) -> None:
        adopted = (attempt, self._start)
        submission = Submission(self._members, attempt.transaction, lambda _: None, adopted)
        submission.outcome.add_done_callback(partial(self._on_outcome, self._indexes.pop(attempt)))
        self._handed_over.append(submission)

    def _on_outcome(self, index: int, outcome: asyncio.Future[Outcome]) -> None:
        if not outcome.cancelled():
            self._record(index, outcome.result())

    def _record(self, index: int, outcome: Outcome) -> None:
        self._outcomes[index] = outcome
        self._left -= 1
        if self._left == 0 and not self.outcome.done():
            self.outcome.set_result(self._outcomes)

    def _clean_up(self, _: object) -> None:
        self._timer.pop(self._on_timer, None)
        for attempt in self._indexes:
            self._stream.withdraw(attempt)
        for submission in self._handed_over:
            submission.outcome.cancel()
        self._on_end(self)
