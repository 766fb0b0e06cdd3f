"""Keeping up with changes of committee.

A server that shows an unknown epoch or committee is itself asked for the closing proofs, so a false
claim costs only its author. The ledger is asked unprompted, as retired members may stay silent
about their successors, or be gone.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Literal, TypeVar

from ._committee import Committee
from ._epochs import ClosingProof, Committees
from ._errors import Invalid, Refusal, SafetyViolation, require
from ._evidence import Claim, Evidence
from ._rpc import Server, as_refusal
from .v1.epochs_pb2 import ClosingsRequest, ClosingsResponse

T = TypeVar("T")

# For one page of closing proofs.
_TIMEOUT_S = 3.0
# How long a new client waits for the ledger's closing proofs, before it relies on pinned members.
_HEAD_START_S = 1.0
_ASK_LEDGER_EVERY_S = 3600.0
# While the ledger does not answer, or the members do not.
_ASK_LEDGER_AGAIN_AFTER_S = 10.0
# That pause doubles with each failure up to this, as an old address may be gone for good.
_LONGEST_BACKOFF_S = 160.0
# How long a merchant's check goes without the ledger's answer before it asks again.
_UNANSWERED_FOR_S = 60.0
# For one of the ledger's proofs it is this many times the wait, so silent servers delay few.
_PAUSE_PER_WAIT = 20
# How long the ledger's answer is good for one of its proofs.
_BRIEFLY_S = 1.0

Freshness = Literal["hour", "second"]
"""How recently the closing proofs must have been asked for.

Members' keys are retired in routine, so an hour will do for a pre-confirmation. The ledger's key is
retired because it may have leaked already.
"""


class CatchUp:
    def __init__(self, committees: Committees, ledgers: Callable[[], list[Server]]) -> None:
        """`ledgers` has every address that the ledger has had: a false proof may lead away."""
        self._committees = committees
        self._ledgers = ledgers
        self._suspicions: dict[str, asyncio.Event] = {}
        self.has_asked_ledger = asyncio.Event()
        self._head_start_ends = time.monotonic() + _HEAD_START_S
        self._searching = asyncio.Lock()
        self._search_due = 0.0
        self._refreshing: asyncio.Task[None] | None = None
        self._refresh_due: dict[Freshness, float] = {"hour": 0.0, "second": 0.0}
        self._members_due = 0.0
        # Up to this epoch, each of the ledger's addresses has shown the closing proofs that we
        # hold. Only asking from there shows a rival of a later one.
        self._agreed: dict[str, int] = {}
        self._watcher = asyncio.create_task(self._watch_ledger())

    async def close(self) -> None:
        tasks = [task for task in (self._watcher, self._refreshing) if task]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    async def give_the_ledger_a_head_start(self) -> None:
        """The pinned members may have retired, and their keys leaked.

        So nothing is asked of them until the ledger has first answered or failed, or a second has
        passed: a silent one must stop no payment.
        """
        if (left_s := self._head_start_ends - time.monotonic()) > 0:
            with suppress(TimeoutError):
                async with asyncio.timeout(left_s):
                    await self.has_asked_ledger.wait()

    def check_running(self) -> None:
        """Raises once two closing proofs for one epoch have stopped the verifier."""
        if rivals := self._committees.rivals:
            evidence = Evidence(Claim(rivals[0].certified), Claim(rivals[1].certified))
            message = f"epoch {rivals[0].header.epoch} has two closing proofs"
            raise SafetyViolation(message, evidence.encoded)

    def suspect_a_change(self) -> None:
        """Has the ledger asked soon, because the members may all have moved."""
        for suspicion in self._suspicions.values():
            suspicion.set()

    async def verified(self, source: Server, verify: Callable[[bytes], T], data: bytes) -> T:
        """Verifies what `source` has shown, with its closing proofs if an epoch or key is new."""
        return await _verified(verify, data, lambda: self.learn_from(source))

    async def verified_by_anyone(
        self, members: list[Server], verify: Callable[[bytes], T], data: bytes
    ) -> T:
        """The same for what the caller has brought."""
        return await _verified(verify, data, lambda: self.ask_everyone(members))

    async def learn_from(self, source: Server) -> None:
        with suppress(Refusal):
            await self._ask(source.call, self._committees.newest.epoch)

    async def search(self, members: list[Server]) -> None:
        """A silent ledger may have moved. Asks the members, unless it just has."""
        async with self._searching:
            if time.monotonic() >= self._search_due:
                await asyncio.gather(*map(self.learn_from, members))
                self._search_due = time.monotonic() + _ASK_LEDGER_AGAIN_AFTER_S

    async def refresh_if_due(
        self, members: Callable[[], list[Server]], freshness: Freshness
    ) -> None:
        """Asks the ledger and the members, unless that has just been done."""
        if time.monotonic() < self._refresh_due[freshness]:
            return
        if not self._refreshing or self._refreshing.done():
            self._refreshing = asyncio.create_task(self._refresh(members))
        # It outlasts a caller that gives up, or else each later one would begin again.
        await asyncio.shield(self._refreshing)

    async def _refresh(self, members: Callable[[], list[Server]]) -> None:
        began, due, pinned = time.monotonic(), self._refresh_due, self._committees.pinned.epoch
        is_hourly = began >= due["hour"]
        after = pinned if is_hourly else self._committees.newest.epoch

        async def answers(ledger: Server) -> bool:
            agreed = pinned if is_hourly else self._agreed.get(ledger.url, pinned)
            with suppress(Refusal):
                self._agreed[ledger.url] = await self._ask(ledger.call_once, agreed)
                return True
            return False

        is_answered = any(await asyncio.gather(*map(answers, self._ledgers())))
        # Whoever answers for the ledger may be behind, or may be the holder of a retired key.
        if (asked := time.monotonic()) >= self._members_due or not is_answered:
            has_quorum = await self._ask_members(members, after, is_enough=is_answered)
            self._members_due = 0.0 if has_quorum else time.monotonic() + _pause_after(asked)
        now = time.monotonic()
        due["second"] = now + (_BRIEFLY_S if is_answered else _pause_after(began))
        if is_hourly:
            due["hour"] = now + (_ASK_LEDGER_EVERY_S if is_answered else _UNANSWERED_FOR_S)

    async def _ask_members(
        self, members: Callable[[], list[Server]], after: int, *, is_enough: bool
    ) -> bool:
        """Whether a quorum of the newest committee has answered.

        If that `is_enough`, it waits for no more.
        """
        while True:
            committee, answered = self._committees.newest, 0
            calls = [asyncio.create_task(self._answers(it.call, after)) for it in members()]
            try:
                for call in asyncio.as_completed(calls):
                    answered += await call
                    if is_enough and answered >= committee.quorum:
                        break
            finally:
                for task in calls:
                    task.cancel()
                await asyncio.gather(*calls, return_exceptions=True)
            # Members that have only now become known may know of their own successors.
            if (after := self._committees.newest.epoch) == committee.epoch:
                return answered >= committee.quorum

    async def _answers(
        self, call: Callable[..., Awaitable[ClosingsResponse]], after: int | None = None
    ) -> bool:
        """By default it asks from the pinned epoch: only that shows a rival of a proof it holds."""
        with suppress(Refusal):
            await self._ask(call, self._committees.pinned.epoch if after is None else after)
            return True
        return False

    async def ask_everyone(
        self, members: list[Server], until: Callable[[Committee], bool] | None = None
    ) -> None:
        calls = [asyncio.create_task(self._answers(it.call)) for it in (*self._ledgers(), *members)]
        is_answered = False
        try:
            for call in asyncio.as_completed(calls):
                is_answered |= await call
                if is_answered and until and until(self._committees.newest):
                    break
        finally:
            for task in calls:
                task.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
        self.check_running()
        if not is_answered:
            raise Refusal("unreachable", "no server gave its closing proofs")

    async def _watch_ledger(self) -> None:
        """Each address is on its own schedule, so that a false ledger cannot delay the true one."""
        watchers: list[asyncio.Task[None]] = []
        unasked = {ledger.url for ledger in self._ledgers()}
        try:
            while True:
                for ledger in self._ledgers():
                    if ledger.url not in self._suspicions:
                        self._suspicions[ledger.url] = asyncio.Event()
                        watchers.append(asyncio.create_task(self._watch(ledger, unasked)))
                await asyncio.sleep(_ASK_LEDGER_AGAIN_AFTER_S)
        finally:
            for watcher in watchers:
                watcher.cancel()
            await asyncio.gather(*watchers, return_exceptions=True)

    async def _watch(self, ledger: Server, unasked: set[str]) -> None:
        # Up to this epoch, it has shown the same closing proofs as we hold.
        agreed = self._committees.pinned.epoch
        suspicion, backoff_s = self._suspicions[ledger.url], 0.0
        while True:
            try:
                # Idle clients must not hold the connections that others need for forcing.
                agreed = await self._ask(ledger.call_once, agreed)
                pause_s, backoff_s = _ASK_LEDGER_EVERY_S, 0.0
            except Refusal:
                backoff_s = min(max(2 * backoff_s, _ASK_LEDGER_AGAIN_AFTER_S), _LONGEST_BACKOFF_S)
                pause_s = backoff_s
            unasked.discard(ledger.url)
            if not unasked:
                self.has_asked_ledger.set()
            await asyncio.sleep(_ASK_LEDGER_AGAIN_AFTER_S)
            with suppress(TimeoutError):
                async with asyncio.timeout(pause_s - _ASK_LEDGER_AGAIN_AFTER_S):
                    await suspicion.wait()
            suspicion.clear()

    async def _ask(self, call: Callable[..., Awaitable[ClosingsResponse]], after: int) -> int:
        """Learns all that a server has from epoch `after` on, and returns the epoch reached."""
        while True:
            try:
                request = ClosingsRequest(after=after)
                page = await call("Epochs/Closings", request, ClosingsResponse, _TIMEOUT_S)
            except Refusal as refusal:
                # A release that does not serve them knows of no later epoch.
                if refusal.code == "unknown_path":
                    return after
                raise
            if not page.closing_proofs:
                return after
            with as_refusal():
                for proof in ClosingProof.decode_all(page.closing_proofs):
                    # Otherwise a server could have us check old proofs without end.
                    require(proof.header.epoch == after, "mismatch", "it is of another epoch")
                    self._committees.learn(proof.encoded)
                    after += 1


def _pause_after(began: float) -> float:
    """For a wait that `began` then, and has ended in failure."""
    return min(max((time.monotonic() - began) * _PAUSE_PER_WAIT, _BRIEFLY_S), _UNANSWERED_FOR_S)


async def _verified(
    verify: Callable[[bytes], T], data: bytes, learn: Callable[[], Awaitable[None]]
) -> T:
    try:
        return verify(data)
    except Invalid as error:
        if not error.may_need_closing_proofs:
            raise
    await learn()
    return verify(data)
