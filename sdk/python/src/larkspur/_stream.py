"""One member's `Submit` stream, shared by all submissions."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import chain
from typing import Any

import grpc

from ._catch_up import CatchUp
from ._chain import CertificateKind, ConfirmedHeader, Preconfirmation
from ._crypto import EntryProof
from ._encoding import decode, decode_path
from ._errors import Refusal, require
from ._rpc import Server, as_refusal
from ._transaction import Transaction
from ._verifier import Verifier
from .v1.member_pb2 import (
    CERTIFICATE_KIND_FINAL,
    ConfirmedInBatch,
    Refused,
    SubmitRequest,
    SubmitResponse,
)

Token = str | Callable[[str], str | Awaitable[str]]
"""A bearer token, or a function from a member's URL to the current token."""

# A member answers only whole requests, so on a slow link a larger one would make it look silent.
_REQUEST_BYTES = 64 << 10
# Honest responses stay below it. One made of empty items takes many times its size to decode.
_MAX_RESPONSE_BYTES = 4 << 20
# A member sends a heartbeat this long after the response before it, and never sooner.
HEARTBEAT_S = 0.04
# Silence is counted in ticks, so a blocked event loop is not held against the member.
_TICK_S = 0.02
# A call that is silent for this long is replaced. A proxy can lose one, and still answer pings.
_LOST_AFTER_S = 10.0


@dataclass(eq=False, slots=True)
class Attempt:
    """One transaction on its way to one member."""

    transaction: Transaction
    member: int
    answer: Callable[["Attempt", Preconfirmation | Refusal], None]
    on_silence: Callable[["Attempt"], None] | None
    """Called once, if the member stops sending answers and heartbeats."""
    number: int | None = None
    """Its number in the stream. None while the member cannot have seen it."""


class Stream:
    """Sends attempts in order, and answers each once, unless it is withdrawn first.

    It holds only attempts that someone waits for, so `Options.max_in_flight` bounds it.
    """

    def __init__(
        self,
        server: Server,
        verifier: Verifier,
        catch_up: CatchUp,
        token: Token | None,
        kind: CertificateKind,
        on_confirmed: Callable[[int], None],
    ) -> None:
        self._on_confirmed = on_confirmed
        self._wants_final = CertificateKind(kind) == CertificateKind.FINAL
        self._server = server
        self._token = token
        self._last_token = ""
        self._verifier = verifier
        self._catch_up = catch_up
        self._queued: dict[Attempt, None] = {}
        self._sent: dict[int, Attempt] = {}
        # How many answers the member still owes on this call, with those of withdrawn attempts.
        self._owed = 0
        self._wake = asyncio.Event()
        self.silence_limit_s = math.inf
        self._silent_s = 0.0
        self._tick: asyncio.TimerHandle | None = None
        self._task: asyncio.Task[None] | None = None

    def send(self, *attempts: Attempt) -> None:
        for attempt in attempts:
            self._queued[attempt] = None
        self._wake.set()
        if self._tick is None:
            self._silent_s = 0
            self._tick = asyncio.get_running_loop().call_later(_TICK_S, self._on_tick)
        if self._task is None:
            self._silent_s = 0
            self._task = asyncio.create_task(self._run())

    def withdraw(self, attempt: Attempt) -> None:
        self._queued.pop(attempt, None)
        if attempt.number is not None and self._sent.get(attempt.number) is attempt:
            del self._sent[attempt.number]

    async def close(self) -> None:
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

    def _on_tick(self) -> None:
        self._silent_s += _TICK_S
        if self._silent_s > self.silence_limit_s:
            for attempt in [*self._sent.values(), *self._queued]:
                on_silence, attempt.on_silence = attempt.on_silence, None
                if on_silence:
                    on_silence(attempt)
        self._tick = None
        if self._task and self._silent_s > _LOST_AFTER_S:
            self._task.cancel()
        elif self._owed or self._sent or self._queued:
            self._tick = asyncio.get_running_loop().call_later(_TICK_S, self._on_tick)

    async def _run(self) -> None:
        why = Refusal("unreachable", "the stream ended")
        try:
            with as_refusal(), ExitStack() as stack:
                token = await self._current_token()
                submit: Any = self._server.channel.stream_stream(self._server.path("Submit"))
                credential = [("authorization", f"Bearer {token}")] if token else []
                next_heartbeat_at = time.monotonic()
                call = submit(metadata=[("larkspur-heartbeats", "1"), *credential])
                stack.callback(call.cancel)
                stack.callback(asyncio.create_task(self._write(call, token)).cancel)
                while (response := await call.read()) is not grpc.aio.EOF:
                    require(len(response) <= _MAX_RESPONSE_BYTES, "malformed", "it is too long")
                    self._silent_s = 0
                    if response:
                        await self._read(SubmitResponse.FromString(response))
                    else:
                        # Otherwise a member could keep us busy. The margin is for clocks.
                        is_due = next_heartbeat_at <= time.monotonic()
                        require(is_due, "malformed", "it sends too many heartbeats")
                        next_heartbeat_at += HEARTBEAT_S / 2
        except Refusal as refusal:
            # It says nothing of any one transaction: the member may have taken some.
            why = Refusal("unreachable", f"the stream broke: {refusal}")
        finally:
            unanswered = [*self._sent.values(), *self._queued]
            self._sent, self._queued, self._owed, self._task = {}, {}, 0, None
            for attempt in unanswered:
                attempt.answer(attempt, why)

    async def _write(self, call: Any, sent_token: str) -> None:
        count = 0
        try:
            await call.wait_for_connection()
            # That also returns when the connection was refused.
            if self._server.channel.get_state() != grpc.ChannelConnectivity.READY:
                await self._server.channel.channel_ready()
            while True:
                await self._wake.wait()
                token = await self._current_token(or_none=True)
                if token and not sent_token:
                    # A member ties a stream to its first client, even to the anonymous one.
                    await call.done_writing()
                    return
                if transactions := self._take(count):
                    count += len(transactions)
                    renewed, sent_token = "" if token == sent_token else token, token
                    request = SubmitRequest(transactions=transactions, token=renewed)
                    if self._wants_final:
                        request.certificate = CERTIFICATE_KIND_FINAL
                    await call.write(request.SerializeToString())
        except (grpc.RpcError, asyncio.InvalidStateError):
            return  # The reader learns why, and answers everyone.

    async def _current_token(self, or_none: bool = False) -> str:
        """If the caller's function fails or gives none, the last token is kept."""
        try:
            token = self._token(self._server.url) if callable(self._token) else self._token or ""
            token = (token if isinstance(token, str) else await token).strip()
            if not (token.isascii() and token.isprintable()):
                raise ValueError("a token is printable ASCII")
        except Exception as error:
            logging.getLogger("larkspur").exception("the token could not be had")
            if not (self._last_token or or_none):
                raise Refusal("unreachable", "the token could not be had") from error
        else:
            self._last_token = token or self._last_token
        return self._last_token

    def _take(self, first_number: int) -> list[bytes]:
        taken: list[Attempt] = []
        size = 0
        for attempt in self._queued:
            if size >= _REQUEST_BYTES:
                break
            size += len(attempt.transaction.encoded)
            taken.append(attempt)
        for number, attempt in enumerate(taken, first_number):
            del self._queued[attempt]
            attempt.number = number
            self._sent[number] = attempt
        self._owed += len(taken)
        if not self._queued:
            self._wake.clear()
        return [attempt.transaction.encoded for attempt in taken]

    async def _read(self, response: SubmitResponse) -> None:
        self._count_answers(response)
        for group in response.confirmed:
            await self._confirmed(group)
            # A member could give each entry a certificate of its own, and each is slow to check.
            await asyncio.sleep(0)
        for refused in response.refused:
            self._refused(refused)

    async def _confirmed(self, group: ConfirmedInBatch) -> None:
        claimed = decode(group.certified_header, ConfirmedHeader.read).header
        if claimed.epoch < self._verifier.committees.pinned.epoch:
            # The pinned file cannot verify that, so it is only the member's word.
            why = "it was confirmed in an earlier epoch than that of the committee file"
            refusal = {"code": "already_sequenced", "message": why}
            self._refused(Refused(numbers=[it.number for it in group.entries], refusal=refusal))
            return
        verify = self._verifier.confirmed_header
        certified = await self._catch_up.verified(self._server, verify, group.certified_header)
        committee = self._verifier.committees.nearest(certified.header.epoch)
        if self._wants_final:
            certified.as_final()
        certified.check_clock()
        count = 0
        for entry in group.entries:
            if attempt := self._sent.get(entry.number):
                path = decode_path(entry.path)
                slot = EntryProof(attempt.transaction.id, entry.entry, path)
                slot.check(certified.header.count, certified.header.entries_root)
                certified.header.check_lifetime(committee, slot.id, slot.entry)
                attempt.transaction.check_slot(forced=slot.entry < certified.header.forced)
                del self._sent[entry.number]
                # The id leaves the signature out, so what was sequenced may be a better copy.
                transaction = attempt.transaction if attempt.transaction.well_signed else None
                attempt.answer(attempt, Preconfirmation(certified, slot, transaction))
                count += 1
        if count:
            self._on_confirmed(count)

    def _refused(self, refused: Refused) -> None:
        why = refused.refusal
        refusal = Refusal(why.code, why.message, why.retry_after_ms)
        for number in refused.numbers:
            if attempt := self._sent.pop(number, None):
                attempt.answer(attempt, refusal)

    def _count_answers(self, response: SubmitResponse) -> None:
        """Every part must use up an answer, or a member could keep us busy without end."""
        require(bool(response.confirmed or response.refused), "malformed", "it answers nothing")
        entries = (group.entries for group in response.confirmed)
        for answers in chain(entries, (refused.numbers for refused in response.refused)):
            require(0 < len(answers) <= self._owed, "malformed", "it answers what was not asked")
            self._owed -= len(answers)
