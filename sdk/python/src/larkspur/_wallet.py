"""Paying an order at most once, with nothing on disk. docs/spec/wallet.md has the argument."""

import asyncio
import time
from collections.abc import Coroutine
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from typing import Never, NoReturn

from ._client import Client
from ._errors import Invalid, Refusal, Retry
from ._ledger import Dead, Settled
from ._ledger_calls import poll
from ._order import Order
from ._submit import Confirmed, Outcome, Refused, Unknown
from ._transaction import RemoteKey, SenderKey, Transaction
from ._verifier import Paid

UPGRADE = (
    "a wallet no longer has a directory or keys: use `Wallet(client, key).pay(Order(...))`. Run "
    '`larkspur wallet export DIRECTORY` first: see "Upgrading a wallet" in the changelog'
)
# Before a refused attempt is sent again.
_PAUSE_S = 1.0
# The bounds on how long `pay` leaves an attempt to the members. A change of leader takes less.
_LEAST_PATIENCE_S, _MOST_PATIENCE_S = 3.0, 15.0
# In an outage every open order asks for its fate. Beyond this many at once, they take turns.
_MAX_QUESTIONS = 32
# Beyond it, the wallet forgets which attempts are dead, and asks again.
_MAX_REMEMBERED_ORDERS = 100_000


@dataclass(frozen=True, slots=True)
class Lapsed:
    """All the order's attempts are proved dead. Only now is it safe to pay in another way, and
    only if no copy of the order has ever had more `tries`, or will have."""


@dataclass(frozen=True, slots=True)
class UnknownPayment(Unknown):
    """The order may have been paid, or may yet be. Call again with the same order."""

    transaction: None  # type: ignore[assignment]
    """No one attempt's fate says what became of the order."""
    retry_at_ms: int
    """The Unix time from which the network takes its open attempt. It is often in the past."""


Payment = Paid | Lapsed | UnknownPayment


class _Goal(Enum):
    PAY = auto()
    FORCE = auto()
    ASK = auto()


class _GiveUp(Exception):
    """Nothing will change during this call."""


class Wallet:
    """Pays each `Order` at most once, however many processes pay it, and wherever they crash.

    A call waits its turn for room in flight, and then ends within the client's `deadline_s`. After
    any error the order may yet be paid: call again with the same order.
    """

    def __init__(self, client: Client, key: SenderKey | RemoteKey, *old: Never, **more: Never):
        if old or more:
            raise TypeError(UPGRADE)
        if not isinstance(key, SenderKey | RemoteKey):
            raise TypeError("key must be a SenderKey or a RemoteKey")
        self._client, self._key = client, key
        self._questions = asyncio.Semaphore(_MAX_QUESTIONS)
        # How many attempts are proved dead, by the first one's id and the step. It only saves time.
        self._dead: dict[tuple[bytes, int], int] = {}

    @staticmethod
    def create(directory: Never) -> NoReturn:
        """Only tells an older program how to upgrade."""
        raise TypeError(UPGRADE)

    async def pay(self, order: Order, *old: Never) -> Payment:
        """Pays the order, unless it has been paid.

        If the members have not confirmed an attempt after half of the call's time, it is forced
        too, as that is impossible once it has expired (O6).
        """
        return await self._run(order, _Goal.PAY)

    async def force(self, order: Order, *old: Never) -> Payment:
        """Like `pay`, but past the committee at once, even after `pay`. It takes a round."""
        return await self._run(order, _Goal.FORCE)

    async def outcome(self, order: Order) -> Payment:
        """What has become of the order by now. It pays nothing, and waits for no round."""
        return await self._run(order, _Goal.ASK)

    async def _run(self, order: Order, goal: _Goal) -> Payment:
        goal = self._check(order, goal)
        draft, call = order._attempt(0), _Call(self._client, self._questions)
        schedule = (draft.id, order.step_ms)
        # An attempt is signed only once all before it are proved dead (O3).
        for number in range(self._dead.get(schedule, 0), order.tries):
            draft = order._attempt(number) if number else draft
            if isinstance(self._key, SenderKey):
                attempt = self._key._complete(draft)
            else:
                async with asyncio.timeout(call.left_s()):
                    attempt = await self._key._complete(draft)
            found = await call.decide(attempt, goal) or await call.look_again(attempt, goal)
            if isinstance(found, Paid):
                return found
            if found is None:
                return UnknownPayment(None, call.refusal, call.opens_at_ms(attempt))
            if len(self._dead) >= _MAX_REMEMBERED_ORDERS:
                self._dead.clear()
            self._dead[schedule] = number + 1
        return Lapsed()

    def _check(self, order: Order, goal: _Goal) -> _Goal:
        if not isinstance(order, Order):
            raise TypeError(UPGRADE if isinstance(order, str) else "use Order.decode for its bytes")
        self._client.committee.require_network(order.network)
        if order.sender != self._key.public:
            raise ValueError("the order is another sender's")
        goal = _Goal.FORCE if goal is _Goal.PAY and order.ledger_only else goal
        if goal is _Goal.FORCE and self._client.committee.contract:
            raise TypeError("on Ethereum, force with `larkspur pay --force`, which has an account")
        return goal


_Step = Coroutine[None, None, Paid | Dead | None]


@dataclass(slots=True)
class _Call:
    """One call of a wallet, over all the attempts that it reaches."""

    client: Client
    questions: asyncio.Semaphore
    refusal: Refusal | None = None
    ends_at: float | None = None

    def left_s(self) -> float:
        if self.ends_at is None:
            return self.client.options.deadline_s
        return self.ends_at - time.monotonic()

    def opens_at_ms(self, attempt: Transaction) -> int:
        return attempt.expiry_ms - self.client.committee.parameters.max_lifetime_ms

    async def decide(self, attempt: Transaction, goal: _Goal) -> Paid | Dead | None:
        """The ledger hears of an attempt only if the members do not simply confirm it."""
        life_s, half_s = attempt.expiry_ms / 1000 - time.time(), self.left_s() / 2
        patience_s = min(max(half_s, _LEAST_PATIENCE_S), _MOST_PATIENCE_S, life_s / 2)
        sending, alone_s = None, min(patience_s, half_s)
        if goal is _Goal.PAY and alone_s > 0:
            sending = await self.client.send(attempt, deadline_s=alone_s)
        started_at = time.monotonic()
        self.ends_at = self.ends_at or started_at + self.left_s()
        if isinstance(first := await sending if sending else None, Confirmed):
            return Paid(attempt, first.preconfirmation)
        if goal is _Goal.ASK:
            return await self._first_of(self._look_up(attempt), self._ask(attempt, waits=False))
        if goal is _Goal.FORCE:
            return await self._first_of(self._force(attempt), self._ask(attempt, waits=True))
        if isinstance(first, Unknown) and time.monotonic() - started_at >= alone_s / 2:
            # Its time ran out, so that refusal may be one member's, who must not stop the forcing.
            self.refusal, first = first.last_refusal, None
        steps = [self._submit(attempt, first), self._ask(attempt, waits=True)]
        # On Ethereum, forcing takes an account.
        if life_s >= _PAUSE_S and not self.client.committee.contract:
            steps.append(self._force_at(attempt, started_at + patience_s))
        return await self._first_of(*steps)

    async def look_again(self, attempt: Transaction, goal: _Goal) -> Paid | Dead | None:
        """An earlier call may have paid what is now refused for good."""
        refusal = self.refusal
        if goal is _Goal.ASK or not refusal or refusal.retry != Retry.NEVER:
            return None
        found = await self.decide(attempt, _Goal.ASK)
        self.refusal = refusal
        return found

    async def _first_of(self, *steps: _Step) -> Paid | Dead | None:
        """Runs the steps together, until one decides, all have ended, or the call's time is up."""
        tasks = [asyncio.create_task(step) for step in steps]
        try:
            with suppress(TimeoutError, _GiveUp):
                for ended in asyncio.as_completed(tasks, timeout=self.left_s()):
                    if found := await ended:
                        return found
            return None
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _submit(self, attempt: Transaction, first: Outcome | None) -> Paid | None:
        outcome = first or await self.client.submit(attempt)
        while not isinstance(outcome, Confirmed):
            refusal = outcome.refusal if isinstance(outcome, Refused) else outcome.last_refusal
            if not await self._pause_after(attempt, refusal or Refusal("unreachable", "no answer")):
                return None
            outcome = await self.client.submit(attempt)
        return Paid(attempt, outcome.preconfirmation)

    async def _force(self, attempt: Transaction) -> None:
        while refusal := await self._force_once(attempt):
            if not await self._pause_after(attempt, refusal):
                return

    async def _force_at(self, attempt: Transaction, when: float) -> None:
        """The members may still confirm it, so the ledger's refusals are not passed on."""
        await asyncio.sleep(when - time.monotonic())
        while (refusal := await self._force_once(attempt)) and not refusal.retry.is_final:
            await asyncio.sleep(_PAUSE_S)

    async def _force_once(self, attempt: Transaction) -> Refusal | None:
        try:
            await self.client.force(attempt)
        except Refusal as refusal:
            return refusal
        return None

    async def _pause_after(self, attempt: Transaction, refusal: Refusal) -> bool:
        """Whether to send it again."""
        self.refusal = refusal
        if refusal.code == "expired":
            # Only its fate can tell what became of it (O3).
            return False
        if refusal.retry == Retry.NEVER:
            # Sending is of no use until the caller has mended its token or its order.
            raise _GiveUp
        await asyncio.sleep(_PAUSE_S)
        wait_s = self.opens_at_ms(attempt) / 1000 - time.time()
        if refusal.code == "lifetime_too_long" and wait_s > self.left_s():
            raise _GiveUp
        return True

    async def _ask(self, attempt: Transaction, waits: bool) -> Paid | Dead | None:
        async def once() -> Paid | Dead | None:
            async with self.questions:
                fate = await self.client.fate(attempt)
            if isinstance(fate, Settled):
                return Paid(attempt, fate.proof)
            return fate if isinstance(fate, Dead) else None

        if not waits:
            return await self._unless_failed(once())
        async with self.client._restarts.minding(None):
            return await self._unless_failed(poll(once))

    async def _look_up(self, attempt: Transaction) -> Paid | Dead | None:
        async def once() -> Paid | None:
            found = await self.client.lookup(attempt.id)
            return Paid(attempt, found) if found else None

        return await self._unless_failed(once())

    async def _unless_failed(self, question: _Step) -> Paid | Dead | None:
        """A failure to ask ends nothing else."""
        try:
            return await question
        except Refusal as refusal:
            self.refusal = refusal
        except Invalid:
            # On Ethereum, a client without a node cannot ask.
            pass
        return None
