"""A holder's part in a restart: docs/spec/restart.md, rules Z2, Z3 and Z9."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field, replace
from typing import Self

from ._chain import Preconfirmation
from ._crypto import require_ed25519, tagged, tagged_hash
from ._encoding import Position, Reader, decode, encode_file
from ._epochs import Committees
from ._errors import Invalid, LarkspurError, Refusal, require
from ._ledger import FinalRound, Inbox, InclusionStatus
from ._rpc import as_refusal
from ._streamed import Streamed
from ._transaction import SenderKey, Transaction

# How often a client's waits, all together, look for a window.
_LOOK_EVERY_S = 1.0
_RETRY_S = 0.25
# A working committee absorbs each round before the next closes. So a wait reads no rounds until
# this many have closed beyond the settled head.
_STALLED_ROUNDS = 3
# A presentation's last piece is at most this many rounds after its first.
_MAX_ROUNDS = 64
_PIECE_OVERHEAD_BYTES = 17
_PRESENTED_AT_ONCE = 16
# How often one payload is signed with another expiry. By default that finds a clock two hours off.
_MAX_CORRECTIONS = 48
# The ledger was slow to answer, or its time is not ours.
_CORRECTIONS = {"expired": 1, "clock_ahead": 1, "lifetime_too_long": -1}

_log = logging.getLogger("larkspur")


@dataclass(frozen=True, slots=True)
class RestartWindow:
    """The time in which holders may present their pre-confirmations to one restart."""

    plan: bytes
    """The digest of its plan."""
    epoch: int
    ends_ms: int
    """The earliest time at which it ends."""
    is_open: bool
    _opened_ms: int = field(repr=False)
    _earliest_last_round: int = field(repr=False)

    @classmethod
    def _of_notice(cls, reader: Reader, committees: Committees, final: FinalRound) -> Self:
        """Raises `Invalid` unless it is a notice by which this round opens a window."""
        reader.file(b"LKRN")
        start = reader.at
        epoch, fingerprint, expiry_ms = reader.u64(), reader.digest(), reader.u64()
        window_ms, rounds, _ = reader.u64(), reader.u32(), reader.digest()
        plan, committee = tagged_hash(b"restart", reader.since(start)), committees.nearest(epoch)
        is_ours = (epoch, fingerprint) == (committee.epoch, committee.fingerprint)
        is_long = window_ms >= committee.parameters.max_lifetime_ms and rounds >= 2
        require(is_ours and is_long and final.closed_ms <= expiry_ms, "mismatch", "it is void")
        count, last = reader.u32(), -1
        require(count >= committee.quorum, "too_few_signers", "it needs a quorum")
        for _ in range(count):
            member, nonce, signature = reader.u8(), reader.take(16), reader.take(64)
            require(last < member < len(committee.members), "malformed", "members must rise")
            last, message = member, tagged(b"restart-approval", plan + nonce)
            require_ed25519(committee.members[member].identity_key, message, signature, "member")
        ends_ms = final.closed_ms + window_ms
        return cls(plan, epoch, ends_ms, True, final.closed_ms, final.round + rounds)

    def _after(self, final: FinalRound) -> Self:
        is_last = final.closed_ms >= self.ends_ms and final.round >= self._earliest_last_round
        return replace(self, is_open=False) if is_last else self


@dataclass
class Restarts:
    """What a client has found of restarts. The callables ask the ledger, and verify its answers."""

    committees: Committees
    final_round: Callable[[], Awaitable[FinalRound | None]]
    inbox: Callable[[int], Awaitable[Inbox]]
    learn_closing_proofs: Callable[[], Awaitable[None]]
    force: Callable[[Transaction], Awaitable[InclusionStatus]]
    streamed: Streamed = field(default_factory=Streamed)
    _windows: list[RestartWindow] = field(default_factory=list)
    _last_read: int = 0
    _reading: asyncio.Lock = field(default_factory=asyncio.Lock)
    _look_at: float = 0.0
    _open: RestartWindow | None = None
    # The settled head, while a restart is under way.
    _head: Position | None = None
    _presenting_streamed: asyncio.Lock = field(default_factory=asyncio.Lock)

    async def windows(self, newest: FinalRound) -> list[RestartWindow]:
        """Those that are neither void nor carried out, in the order of their notices."""
        if self.committees.pinned.contract:
            return []
        async with self._reading:
            # Another notice of the same plan may have been passed over, and now be the first.
            if any(it._opened_ms <= newest.settled_log_time_ms for it in self._windows):
                self._windows, self._last_read = [], 0
            self._last_read = max(self._last_read, newest.settled_head.round)
            if self._last_read < newest.round:
                await self.learn_closing_proofs()
            while self._last_read < newest.round:
                with as_refusal():
                    self._read(await self.inbox(self._last_read + 1), newest)

        def is_over(window: RestartWindow) -> bool:
            closing = self.committees.closing(window.epoch)
            return closing is not None and closing.header.height <= newest.settled_height

        return [window for window in self._windows if not is_over(window)]

    def _read(self, inbox: Inbox, newest: FinalRound) -> None:
        final = inbox.round
        self._last_read, self._windows = final.round, [it._after(final) for it in self._windows]
        if final.closed_ms <= newest.settled_log_time_ms:
            return
        for forced in inbox.transactions:
            with suppress(Invalid):
                new = decode(
                    forced.payload, lambda it: RestartWindow._of_notice(it, self.committees, final)
                )
                if all(earlier.plan != new.plan for earlier in self._windows):
                    self._windows.append(new)

    async def windows_if_stalled(self, newest: FinalRound) -> list[RestartWindow]:
        is_stalled = newest.round >= newest.settled_head.round + _STALLED_ROUNDS
        return await self.windows(newest) if is_stalled else []

    async def may_yet_keep(self, held: Preconfirmation, newest: FinalRound) -> bool:
        """A bridge may take several rounds to settle, and has yet to reach this position (Z9)."""
        return held.position >= newest.settled_head and bool(await self.windows_if_stalled(newest))

    async def look(self, newest: FinalRound | None) -> None:
        """Logs a warning for each new window that is open."""
        with suppress(Refusal):
            windows = await self.windows_if_stalled(newest) if newest else []
            self._head = newest.settled_head if newest and windows else None
            before, self._open = self._open, next((it for it in windows if it.is_open), None)
            if self._open and self._open != before:
                _log.warning(
                    "the committee is being restarted: a pre-confirmation that has not settled is "
                    "sure to keep its position only if it is presented before Unix time %d ms",
                    self._open.ends_ms,
                )

    @asynccontextmanager
    async def minding(self, held: Preconfirmation | None) -> AsyncIterator[None]:
        """Runs beside a wait, and warns of a window.

        A wait for `held` presents that and then what streams have had confirmed, and tries until it
        has succeeded. It does so after the window too, as operators cannot overlook that (Z10).
        """
        task = asyncio.create_task(self._mind(held))
        try:
            yield
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)

    async def _mind(self, held: Preconfirmation | None) -> None:
        is_presented = has_failed = False
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            if time.monotonic() >= self._look_at:
                self._look_at = time.monotonic() + _LOOK_EVERY_S
                with suppress(Refusal):
                    await self.look(await self.final_round())
            if held is None or (head := self._head) is None:
                continue
            try:
                if not is_presented:
                    await self.present(held)
                    is_presented = True
                await self._present_streamed(head)
            except LarkspurError as error:
                if not has_failed:
                    _log.error("cannot present %s yet, and will try again: %s", held, error)
                has_failed = True

    async def _present_streamed(self, head: Position) -> None:
        async with self._presenting_streamed:
            while some := self.streamed.oldest_unsettled(head, _PRESENTED_AT_ONCE):
                await asyncio.gather(*map(self.present, some))
                self.streamed.remove(some)

    async def present(self, held: Preconfirmation) -> int:
        """Returns the round of its last piece."""
        is_whole = held.transaction is not None or held.slot.entry < held.certified.header.forced
        require(is_whole, "malformed", "it can be presented only with its transaction")
        while True:
            key = SenderKey.generate()
            rounds = [await self._force(piece, key) for piece in self._pieces(held.encoded)]
            if rounds[-1] <= rounds[0] + _MAX_ROUNDS:
                return rounds[-1]

    def _pieces(self, file: bytes) -> Iterator[bytes]:
        room = self.committees.newest.parameters.max_payload_bytes - _PIECE_OVERHEAD_BYTES
        require(room > 0, "oversized", "the network's payloads are too small for a presentation")
        for offset in range(0, len(file), room):
            piece = file[offset : offset + room]
            numbers = (number.to_bytes(4) for number in (offset, len(file), len(piece)))
            yield encode_file(b"LKRH", 1, *numbers, piece)

    async def _force(self, payload: bytes, key: SenderKey) -> int:
        committee, steps, corrections = self.committees.newest, 1, 0
        step_ms = committee.parameters.max_lifetime_ms // 2
        while True:
            try:
                expiry_ms = time.time_ns() // 1_000_000 + steps * step_ms
                signed = key.sign(committee, payload, ledger_only=True, expiry_ms=expiry_ms)
                return (await self.force(signed)).position.round
            except Refusal as refusal:
                if refusal.code in _CORRECTIONS and corrections < _MAX_CORRECTIONS:
                    steps, corrections = steps + _CORRECTIONS[refusal.code], corrections + 1
                    continue
                if refusal.retry.is_final or refusal.code == "read_only":
                    raise
            await asyncio.sleep(_RETRY_S)
