"""The client: everything that needs the network."""

import asyncio
import time
from collections import Counter, deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any, Self, TypeVar

from ._arguments import expect, expect_key, expect_seconds, expect_transaction
from ._bulk import BulkSubmission
from ._catch_up import NEEDS_CLOSING_PROOFS, CatchUp
from ._chain import Batch, CertificateKind, CertifiedHeader, Preconfirmation
from ._committee import Committee
from ._encoding import U64_MAX, Path, Position, decode, decode_path
from ._epochs import Committees
from ._errors import Invalid, Refusal, SafetyViolation, require
from ._ethereum import EthereumNode
from ._evidence import Claim, Evidence, Opening
from ._excerpt import Excerpt
from ._feed import Feed, Start
from ._fork import claim_grpc
from ._ledger import (
    NO_SIGNATURE,
    AbsenceProof,
    Dead,
    Fate,
    FinalRound,
    ForcedProof,
    ForcedReceipt,
    InclusionStatus,
    NotYetKnown,
    Settled,
    SettlementProof,
)
from ._members import Members, Options
from ._newest import Newest
from ._ordered import OrderedStream
from ._pages import Page, pages
from ._reanchor import claim_of, reanchor
from ._restart import Restarts, RestartWindow
from ._rpc import Response, Server, as_refusal
from ._search import LogSearch
from ._submit import Outcome, Submission
from ._transaction import RemoteKey, SenderKey, Transaction, default_lifetime_ms
from ._verifier import Paid, Verifier, claimed_round
from .v1 import common_pb2, follower_pb2, ledger_pb2, member_pb2

T = TypeVar("T")

_POLL_S = 0.25
# How long a follower has to itself, before the contract is asked for a forced proof.
_FOLLOWER_HEAD_START_S = 2.0
# An older pre-confirmation of an epoch that has closed may have been forged with retired keys.
_RECENT_MS = 300_000
_MAX_SENDERS = 100
_MAX_SETTLE_HEIGHTS = 256
_PRESENTED_AT_ONCE = 16
# It doubles with each look-up that finds nothing.
_FIRST_UPGRADE_PAUSE_S = 0.025
# How long a loop that only calls `send` may keep the event loop to itself.
_MAX_TURN_S = 0.001
_MAX_YIELDS = 32
_MAX_WOKEN = 64


class Client:
    """Talks to the members and the ledger, and verifies all that it returns.

    Make it inside an event loop, and use it with `async with`. It follows changes of committee,
    and adds what it learns to the `Committees` that it was given, if any.
    """

    def __init__(self, committee: Committee | Committees, options: Options | None = None) -> None:
        claim_grpc()
        self.options = options = options or Options()
        expect(options, Options, "options", "an Options")
        self.verifier = Verifier(committee)
        self.committees = self.verifier.committees
        """The pinned committee, and all that has been learnt since."""
        ledger_url = options.ledger_url or self.committees.pinned.ledger_url
        self._ledgers = {ledger_url: Server(ledger_url, "Ledger", options.root_certificates)}
        self._catch_up = CatchUp(self.committees, self._every_ledger)
        contract, url = self.committee.contract, options.ethereum_url
        self._node = EthereumNode(contract, url, options.deadline_s) if contract and url else None
        self._members = Members(self.verifier, options, self._catch_up)
        self._sources = self._members
        if options.follower_urls:
            self._sources = Members(self.verifier, options, self._catch_up, options.follower_urls)
        self._newest = Newest(self._sources)
        self._search = LogSearch(
            self.committees,
            lambda: self._ledger,
            self._settled_header,
            self._header_paths,
            self._verified_round,
        )
        self._restarts = Restarts(
            self.committees,
            self.final_round,
            self._search.inbox,
            lambda: self._catch_up.learn_from(self._ledger),
            self.force,
        )
        self._has_room = asyncio.Event()
        self._in_flight: dict[Submission | BulkSubmission, int] = {}
        self._streams: Counter[OrderedStream] = Counter()
        self._room = options.max_in_flight
        self._waiting: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._first_in_line = asyncio.Lock()
        self._admitting: asyncio.Task[None] | None = None
        self._yield_at = 0.0

    @property
    def committee(self) -> Committee:
        """The newest committee that it knows."""
        return self.committees.newest

    @property
    def _ledger(self) -> Server:
        return self._every_ledger()[-1]

    def _every_ledger(self) -> list[Server]:
        """One for each address that the ledger has had, ending with the newest."""
        for committee in self.committees.all:
            url = self.options.ledger_url or committee.ledger_url
            with suppress(ValueError):
                known = self._ledgers.pop(url, None)
                self._ledgers[url] = known or Server(url, "Ledger", self.options.root_certificates)
        return list(self._ledgers.values())

    async def _call_ledger(
        self, method: str, request: Any, response: type[Response], timeout_s: float
    ) -> Response:
        """If it is not at its address, and the members know a newer one, calls it there."""
        ledger, members = self._ledger, self._members
        try:
            return await ledger.call(method, request, response, timeout_s)
        except Refusal as refusal:
            if self.options.ledger_url or refusal.code not in ("unreachable", "unknown_path"):
                raise
            await self._catch_up.search([members.servers[each] for each in members.current()])
            if self._ledger is ledger:
                raise
        return await self._ledger.call(method, request, response, timeout_s)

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

    async def refresh_committees(
        self, until: Callable[[Committee], bool] | None = None
    ) -> Committees:
        """Asks the ledger and every member for closing proofs now.

        It waits for no more answers once `until` holds of the newest committee.

        Raises `Refusal` if none of them answers. Once one epoch has two closing proofs, this and
        every call to the members raises `SafetyViolation`.
        """
        members = self._members
        servers = [members.servers[each] for each in members.current()]
        await self._catch_up.ask_everyone(servers, until)
        return self.committees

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
        return OrderedStream(self._members, key, lifetime_ms, self._admit_to, self._on_end_in)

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
                    "Lookup", _request(key), member_pb2.LookupResponse, self.options.silence_s
                )
                with as_refusal():
                    verify = self.verifier.preconfirmation
                    found = await self._catch_up.verified(server, verify, response.preconfirmation)
                    found.certified.as_final()
                    _require_about(found, key)
                    # Without it the proof is still valid, but shows nobody what was paid.
                    require(found.transaction is not None, "malformed", "it has no transaction")
                return found
            except Refusal as refusal:
                refusals.append(refusal)
                if refusal.code in ("unreachable", "internal"):
                    self._members.failed(member)
            if sum(map(_is_absent, refusals)) > self.committee.max_faulty:
                return None
        raise _commonest_reason(refusals, self.committee.max_faulty)

    async def upgrade(self, held: Preconfirmation) -> Preconfirmation:
        """Waits, without limit, for the same pre-confirmation with a final certificate.

        It comes from a member, or else from the ledger. A false one raises `SafetyViolation`.
        """
        _expect_preconfirmation(held)
        pause_s = _FIRST_UPGRADE_PAUSE_S
        while held.kind == CertificateKind.EARLY:
            with suppress(Refusal):
                if final := await self._final_for(held, ask_ledger=pause_s == _POLL_S):
                    return replace(held, certified=final)
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, _POLL_S)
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

    async def verify(self, data: bytes) -> SettlementProof | ForcedProof:
        """Verifies a `.lksp` or `.lkfp` file. It asks nobody but the Ethereum node, if any."""
        expect(data, bytes | bytearray, "the proof", "bytes")
        if data.startswith(b"LKFP"):
            digest = await self._digest(decode(data, ForcedProof.read).round)
            return self.verifier.forced_proof(data, digest)
        digest = await self._digest(decode(data, SettlementProof.read).round)
        return self.verifier.settlement_proof(data, digest)

    async def verify_payment(
        self,
        proof: bytes,
        *,
        sender: bytes | None,
        payload: bytes,
        transaction: bytes | None = None,
    ) -> Paid:
        """`Verifier.payment`, with any closing proofs fetched, and the Ethereum node asked.

        A pre-confirmation by a retired committee must be recent, or settled. A `Refusal`, or the
        code `wrong_epoch`, says nothing against the proof.
        """
        if not claimed_round(proof):
            members = self._members
            await self._catch_up.refresh_if_due([members.servers[it] for it in members.current()])
        paid = await self._verify_own(proof, sender, payload, transaction)
        if not isinstance(held := paid.proof, Preconfirmation):
            return paid
        header = held.certified.header
        is_old = time.time() * 1000 - header.log_time_ms >= _RECENT_MS
        try:
            if (
                is_old
                and header.epoch < self.committee.epoch
                and not all(await self.settle([held]))
            ):
                raise Refusal("pending", "its committee has retired, and it has not settled")
        except SafetyViolation as violation:
            raise Invalid("mismatch", "the ledger has settled another log") from violation
        return paid

    async def _verify_own(
        self, proof: bytes, sender: bytes | None, payload: bytes, transaction: bytes | None
    ) -> Paid:
        """The same for a proof that no stranger can have made with retired keys."""
        claimed = claimed_round(proof)
        verify = partial(
            self.verifier.payment,
            sender=sender,
            payload=payload,
            transaction=transaction,
            round_digest=await self._digest(claimed) if claimed else None,
        )
        try:
            return verify(proof)
        except Invalid as flaw:
            if flaw.code not in NEEDS_CLOSING_PROOFS:
                raise
        await self.refresh_committees()
        return verify(proof)

    async def _digest(self, claimed: FinalRound) -> bytes | None:
        return await self._node.digest(claimed.round) if self._node else None

    async def _verified_round(self, data: bytes) -> FinalRound:
        digest = await self._digest(decode(data, FinalRound.read))
        return await self._from_ledger(lambda it: self.verifier.final_round(it, digest), data)

    def _require_finality(self) -> None:
        """Raises `needs_chain` before any call, whose failure would be tried again."""
        if not self._node:
            self.committee.require_ledger_key()

    async def force(self, transaction: Transaction) -> ForcedReceipt | SettlementProof:
        """Sends a transaction past the committee. Raises `Refusal`; to call it again is safe.

        On Ethereum, have a wallet call the contract's `force(bytes)` with `transaction.encoded`.
        """
        expect_transaction(transaction)
        if self.committee.contract:
            raise TypeError("on Ethereum, force with a wallet or with `larkspur force`")
        request = ledger_pb2.ForceRequest(transaction=transaction.encoded)
        response = await self._call_ledger(
            "Force", request, ledger_pb2.ForceResponse, self.options.deadline_s
        )
        with as_refusal():
            proof = (
                await self._from_ledger(self.verifier.forced_receipt, response.receipt)
                if response.receipt
                else await self._from_ledger(
                    self.verifier.settlement_proof, response.settlement_proof
                )
            )
            _require_about(proof, transaction.id)
        return proof

    async def inclusion(self, key: bytes | Position) -> InclusionStatus | None:
        """What the ledger can prove of an id or a position, if anything. Raises `Refusal`.

        On Ethereum, a forced proof that the follower does not give is built from the contract.
        """
        expect_key(key)
        return await self._inclusion(key, is_for_fate=False)

    async def _inclusion(
        self, key: bytes | Position, *, is_for_fate: bool
    ) -> InclusionStatus | None:
        """For a fate, None may also mean that the transaction has a slot in an open round.

        That round will bring a forced proof, so a fate does not depend on the follower's answer.
        """
        if not self._node or isinstance(key, Position):
            return await self._served_inclusion(key)
        serving, forced = asyncio.create_task(self._served_inclusion(key)), None
        try:
            await asyncio.wait([serving], timeout=_FOLLOWER_HEAD_START_S)
            if not isinstance(_answer_so_far(serving), SettlementProof | ForcedProof):
                # A node may have dropped the events, which the follower's proof does not need.
                with suppress(Refusal):
                    forced = await self._node.forced(key)
            if isinstance(served := _answer_so_far(serving), SettlementProof | ForcedProof):
                return served
            if forced and not forced.is_superseded and (forced.proof or is_for_fate):
                return forced.proof or served
            if (served := await serving) is None and forced and forced.is_superseded:
                raise Refusal("catching_up", "the follower lacks this settled transaction")
            return served
        finally:
            serving.cancel()
            await asyncio.gather(serving, return_exceptions=True)

    async def _served_inclusion(self, key: bytes | Position) -> InclusionStatus | None:
        self._require_finality()
        try:
            response = await self._call_ledger(
                "Lookup", _request(key), ledger_pb2.Standing, self.options.deadline_s
            )
        except Refusal as refusal:
            if _is_absent(refusal):
                return None
            raise
        with as_refusal():
            proof = await self._verify_inclusion(response)
            _require_about(proof, key)
        return proof

    async def _from_ledger(self, verify: Callable[[bytes], T], data: bytes) -> T:
        return await self._catch_up.verified(self._ledger, verify, data)

    async def _verify_inclusion(self, response: ledger_pb2.Standing) -> InclusionStatus:
        match response.WhichOneof("proof"):
            case "settlement_proof":
                data = response.settlement_proof
                digest = await self._digest(decode(data, SettlementProof.read).round)
                verify = partial(self.verifier.settlement_proof, round_digest=digest)
                return await self._from_ledger(verify, data)
            case "forced_proof":
                data = response.forced_proof
                digest = await self._digest(decode(data, ForcedProof.read).round)
                return await self._from_ledger(
                    lambda it: self.verifier.forced_proof(it, digest), data
                )
            case "receipt":
                return await self._from_ledger(self.verifier.forced_receipt, response.receipt)
            case "preconfirmation":
                data = response.preconfirmation
                posted = await self._from_ledger(self.verifier.preconfirmation, data)
                posted.certified.as_final()
                return posted
        raise Invalid("malformed", "the answer holds no proof")

    async def final_round(self) -> FinalRound | None:
        """The ledger's newest round, which holds the settled head. None before the first."""
        self._require_finality()
        return await self._final_round(self._call_ledger)

    async def _poll_round(self) -> FinalRound | None:
        """For feeds, which must not hold the connections that others need for forcing."""
        if self.committee.contract:
            return await self._node.newest() if self._node else None
        return await self._final_round(self._ledger.call_once)

    async def _final_round(
        self, call: Callable[..., Awaitable[ledger_pb2.LedgerStatus]]
    ) -> FinalRound | None:
        request = ledger_pb2.LedgerStatusRequest()
        status = await call("Status", request, ledger_pb2.LedgerStatus, self.options.deadline_s)
        with as_refusal():
            return await self._verified_round(status.final_round) if status.final_round else None

    async def wait_settled(self, what: bytes | Preconfirmation) -> SettlementProof:
        """Waits, without limit, until an id or a pre-confirmation is behind the settled head.

        A false pre-confirmation raises `SafetyViolation`, whose one file is evidence, at the latest
        once the ledger has settled a batch with its log time or a later one. If a restart's window
        opens meanwhile, it logs a warning, and presents the pre-confirmation.
        """
        if isinstance(what, Preconfirmation):
            async with self._restarts.minding(what):
                return await poll(lambda: self._honoured(what))
        expect_key(what)

        async def settled() -> SettlementProof | None:
            proof = await self._served_inclusion(what)
            return proof if isinstance(proof, SettlementProof) else None

        async with self._restarts.minding(None):
            return await poll(settled)

    async def restart_windows(self) -> list[RestartWindow]:
        """Those of the restarts that are under way, oldest first. A healthy network has none.

        While one is open, `present` every pre-confirmation that has not settled.
        """
        newest = await self.final_round()
        return await self._restarts.windows(newest) if newest else []

    async def present(self, held: Sequence[Preconfirmation]) -> None:
        """Forces these to the ledger, so that a restart keeps their positions.

        Each needs its transaction. It is safe to repeat, and outlasts a full inbox. They were in
        time if the window is still open once it has returned and another round has closed.
        """
        for each in held:
            _expect_preconfirmation(each)
        for start in range(0, len(held), _PRESENTED_AT_ONCE):
            some = held[start : start + _PRESENTED_AT_ONCE]
            await asyncio.gather(*map(self._restarts.present, some))

    async def settle(self, held: Sequence[Preconfirmation]) -> list[SettlementProof | None]:
        """The verified settlement proof of each pre-confirmation, or None if it is not settled yet.

        The server sends one path for each batch. A false pre-confirmation raises `SafetyViolation`.
        While a restart's window is open, it logs a warning.
        """
        by_height: dict[int, list[int]] = {}
        for number, each in enumerate(held):
            _expect_preconfirmation(each)
            by_height.setdefault(each.certified.header.height, []).append(number)
        heights, done = sorted(by_height), 0
        proofs: list[SettlementProof | None] = [None] * len(held)
        while done < len(heights):
            answer = await self._header_paths(heights[done : done + _MAX_SETTLE_HEIGHTS])
            if answer is None:
                newest = await self.final_round()
                for number in (number for height in heights[done:] for number in by_height[height]):
                    proofs[number] = await self._check_unsettled(held[number], newest)
                await self._restarts.look(newest)
                break
            final, paths = answer
            for path in paths:
                proved = None
                for number in by_height[heights[done]]:
                    header, slot = held[number].certified.header, held[number].slot
                    if (digest := header.digest) != proved:
                        proofs[number] = await self._check_header_path(held[number], final, path)
                        if proofs[number]:
                            continue
                        proved = digest
                    proofs[number] = SettlementProof.join(final, path, header, slot)
                done += 1
                await asyncio.sleep(0)
        return proofs

    async def reanchor(self, old: Sequence[bytes]) -> list[SettlementProof | None]:
        """A settlement proof under the ledger's present key, for each `.lksp` or `.lkpc` file.

        It is None for one that the ledger does not prove: a forged one, or one that has not settled
        yet. The old files need not verify against the pinned committee.
        """
        claims = [claim_of(each) for each in old]
        newest = (await self.refresh_committees()).newest
        return await reanchor(
            claims, newest, lambda heights: self._header_paths(heights[:_MAX_SETTLE_HEIGHTS])
        )

    async def _check_unsettled(
        self, held: Preconfirmation, final: FinalRound | None
    ) -> SettlementProof | None:
        """A false one may be at a height that the settled log never reaches."""
        header = held.certified.header
        if not final or not final.rules_out(header):
            return None
        # Evidence is made of the encoding, so only that may accuse anyone. It is verified without
        # the closing proofs, which may be what it conflicts with.
        held = Verifier(self.committees.nearest(header.epoch)).preconfirmation(held.encoded)
        kept = await self._kept(held) if held.position < final.settled_head else None
        if kept or await self._restarts.may_yet_keep(held, final):
            return kept
        rival = await self._settled_header(min(header.height, final.settled_height))
        await self._refute(held, Claim(rival))
        return None

    async def _kept(self, held: Preconfirmation) -> SettlementProof | None:
        """Its proof, if a restart has kept its position under another header (Z8)."""
        proof, epoch = await self._served_inclusion(held.position), held.certified.header.epoch
        if not isinstance(proof, SettlementProof) or proof.header == held.certified.header:
            return None
        if proof.id != held.id:
            return None
        # Without a restart, the two headers prove a fork.
        is_explained = await self.restart_windows() or self.committees.closing(epoch)
        return proof if is_explained else None

    async def _header_paths(self, heights: list[int]) -> tuple[FinalRound, list[Path]] | None:
        """A verified round, and paths that are not. None if the first height is not settled."""
        self._require_finality()
        request = ledger_pb2.SettleRequest(heights=heights)
        try:
            response = await self._call_ledger(
                "Settle", request, ledger_pb2.SettleResponse, self.options.deadline_s
            )
        except Refusal as refusal:
            if refusal.code == "not_found":
                return None
            raise
        with as_refusal():
            fits = 1 <= len(response.header_paths) <= len(heights)
            require(fits, "malformed", "the answer has no path, or too many")
            final = await self._verified_round(response.final_round)
            return final, [decode_path(path) for path in response.header_paths]

    async def _check_header_path(
        self, held: Preconfirmation, final: FinalRound, path: Path
    ) -> SettlementProof | None:
        """Returns only a proof under another header."""
        header = held.certified.header
        with as_refusal():
            try:
                header.check_among(path, final.settled_height, final.settled_root)
            except Invalid:
                if kept := await self._kept(held):
                    return kept
                # Either the server has lied, or the committee has.
                await self._refute(held, Claim(await self._settled_header(header.height)))
                raise
            if header.epoch > self.committees.newest.epoch:
                await self._catch_up.learn_from(self._ledger)
            header.check(self.committees.nearest(header.epoch), is_settled=True)
        return None

    async def _honoured(self, held: Preconfirmation) -> SettlementProof | None:
        # Asked first, so that the look-up sees at least what this round settled.
        final, header = await self.final_round(), held.certified.header
        try:
            proof = await self._served_inclusion(held.id)
        except Refusal as refusal:
            # Ids are forgotten sooner than headers.
            if refusal.code != "pruned":
                raise
            [proof] = await self.settle([held])
        if isinstance(proof, SettlementProof) and proof.position == held.position:
            return proof
        is_decided = final and (final.settled_height >= header.height or final.rules_out(header))
        if final and is_decided and not await self._restarts.may_yet_keep(held, final):
            rival = await self._settled_header(min(header.height, final.settled_height))
            await self._refute(held, Claim(rival))
        return None

    async def _refute(self, held: Preconfirmation, rival: Claim) -> None:
        """Raises `SafetyViolation` if the two conflict.

        A rival of a later epoch has other signers, so the closing header takes its place.
        """
        epoch = held.certified.header.epoch
        if rival.certified.header.epoch > epoch and (closing := self.committees.closing(epoch)):
            rival = Claim(closing.certified)
        evidence = Evidence(Claim.of(held), rival)
        if not evidence.conflict():
            return
        ours = held.certified.header.height
        # The ledger may not have reached our height. If it has, that height settles the matter.
        for height in sorted({min(ours, rival.headers()[-1].height), ours}):
            if evidence.lacks_opening():
                with suppress(Refusal, Invalid):
                    named = await self._name_culprits(evidence.first, rival, height)
                    if self.verifier.evidence(named.encoded).culprits:
                        evidence = named
        raise SafetyViolation(f"{held} is contradicted: {evidence.conflict()}", evidence.encoded)

    async def _name_culprits(self, early: Claim, rival: Claim, height: int) -> Evidence:
        """Completes evidence against an early claim from the settled log, up to `height`."""
        ours, theirs = early.certified.header, await self._settled_header(height)
        if theirs.header == ours:
            return Evidence(Claim(theirs, early.slot), rival)
        if theirs.header.view <= ours.view:
            return Evidence(early, Claim(theirs))
        before, past, parent = 0, theirs.header.height, None
        while past - before > 1:
            middle = (before + past) // 2
            header = (await self._settled_header(middle)).header
            if header.view > ours.view:
                past = middle
            else:
                before, parent = middle, header
        batch = await self._settled(past, "batch", self.verifier.batch)
        opening = Opening(batch.header, (), parent, batch.checkpoint)
        return Evidence(early, Claim(batch.certified), opening)

    async def _settled_header(self, height: int) -> CertifiedHeader:
        return await self._settled(height, "certified_header", self.verifier.certified_header)

    async def _settled(self, height: int, item: str, verify: Callable[[bytes], T]) -> T:
        """The header or the batch that the ledger serves at a height that it has settled."""
        follow: Any = self._ledger.channel.unary_stream(self._ledger.path("Follow"))
        request = common_pb2.FollowRequest(height=height, headers_only=item != "batch")
        call = follow(request.SerializeToString(), timeout=self.options.silence_s)
        try:
            with as_refusal():
                async for message in call:
                    if data := getattr(common_pb2.FollowResponse.FromString(message), item):
                        return await self._from_ledger(verify, data)
            raise Refusal("unreachable", "the feed ended")
        finally:
            call.cancel()

    async def fate(self, transaction: Transaction) -> Fate:
        """Says whether a replacement may be signed: only after `Dead`. It needs no member.

        It takes the whole transaction, because a mistyped id would be dead too. Raises `Refusal`
        if the transaction is damaged or is another network's, or if the ledger does not answer.

        Its bytes leave the process only once they can no longer get a position, so asking never
        makes a payment (O4).
        """
        if not isinstance(transaction, Transaction):
            raise TypeError("fate needs the signed transaction: look an id up with `inclusion`")
        try:
            transaction.verify_signed(self.committee)
        except Invalid as error:
            raise Refusal(error.code, "the transaction is not valid on this network") from error
        try:
            served = await self._served_fate(transaction)
            if not (isinstance(served, Dead) and self._node and not transaction.ledger_only):
                return served
            # So far that is the follower's word.
            final: FinalRound | None = served.proof.round
        except Refusal as refusal:
            if refusal.code != "pruned" or (self._node and not self.options.is_own_follower):
                raise
            final = await self.final_round()
        if not final or min(final.closed_ms, final.settled_log_time_ms) < transaction.expiry_ms:
            return NotYetKnown()
        if (position := await self._search.find(transaction, final)) is None:
            return _fate_if_absent(transaction, final)
        proof = await self.inclusion(position)
        if isinstance(proof, SettlementProof | ForcedProof) and proof.id == transaction.id:
            return Settled(proof)
        return NotYetKnown()

    async def _served_fate(self, transaction: Transaction) -> Fate:
        final = None
        if self._node and transaction.ledger_only:
            # Only a forced slot can give it a position, so the contract knows all (U6).
            if not (newest := await self._node.newest()):
                return NotYetKnown()
            if await self._node.shows_unforced(transaction.id, newest.round):
                return _fate_if_absent(transaction, newest)
        elif self._node and self.options.is_own_follower and self.options.ledger_url:
            # The contract gives a forced proof even while the follower is down.
            found = await self._inclusion(transaction.id, is_for_fate=True)
            if isinstance(found, SettlementProof | ForcedProof):
                return Settled(found)
            # The look-up is repeated, so that it sees at least what this round settled.
            final = await self.final_round()
        if (proof := await self._inclusion(transaction.id, is_for_fate=True)) is not None:
            if isinstance(proof, SettlementProof | ForcedProof):
                return Settled(proof)
            return NotYetKnown()
        if self._node:
            if final and await self._node.shows_unforced(transaction.id, final.round):
                return _fate_if_absent(transaction, final)
            return NotYetKnown()
        if not ((final := await self.final_round()) and final.decides(transaction)):
            await self._ask_for_a_later_round(transaction)
            return NotYetKnown()
        try:
            response = await self._prove_absence(transaction)
        except Refusal as refusal:
            if refusal.code in ("not_found", "already_sequenced"):
                return NotYetKnown()
            raise
        with as_refusal():
            try:
                absence = self.verifier.absence_proof(response.proof)
            except Invalid as error:
                if error.code == "premature":
                    return NotYetKnown()
                raise
            require(absence.id == transaction.id, "mismatch", "it proves something else")
        return Dead(absence)

    async def _prove_absence(self, shown: Transaction) -> ledger_pb2.AbsenceResponse:
        request = ledger_pb2.AbsenceRequest(transaction=shown.encoded)
        return await self._call_ledger(
            "ProveAbsence", request, ledger_pb2.AbsenceResponse, self.options.deadline_s
        )

    async def _ask_for_a_later_round(self, transaction: Transaction) -> None:
        """Asks about an empty transaction with the same expiry, by a throwaway key.

        After an outage, with no committee to tell the time, the ledger's rounds pass an expiry only
        if somebody asks about it (G25).
        """
        if transaction.ledger_only and transaction.expiry_ms <= time.time() * 1000:
            empty = SenderKey.generate().sign(
                self.committee, b"", ledger_only=True, expiry_ms=transaction.expiry_ms
            )
            with suppress(Refusal):
                await self._prove_absence(empty)

    async def wait_fate(self, transaction: Transaction) -> Settled | Dead:
        """Waits, without limit, until the fate is known: up to two rounds after the expiry."""

        async def known() -> Settled | Dead | None:
            fate = await self.fate(transaction)
            return None if isinstance(fate, NotYetKnown) else fate

        async with self._restarts.minding(None):
            return await poll(known)


def _expect_preconfirmation(held: object) -> None:
    expect(held, Preconfirmation, "what is held", "a Preconfirmation (see Verifier)")


def _fate_if_absent(transaction: Transaction, final: FinalRound) -> Fate:
    """On Ethereum, for a transaction that has no position and no slot as of this round."""
    if not final.decides(transaction):
        return NotYetKnown()
    return Dead(AbsenceProof(final, NO_SIGNATURE, transaction, b""))


async def poll(ask: Callable[[], Awaitable[T | None]]) -> T:
    """Asks until there is an answer, or a refusal that time will not cure."""
    while True:
        try:
            if (answer := await ask()) is not None:
                return answer
        except Refusal as refusal:
            if refusal.retry.is_final or refusal.code == "pruned":
                raise
        await asyncio.sleep(_POLL_S)


def _request(key: bytes | Position) -> common_pb2.LookupRequest:
    if isinstance(key, Position):
        position = common_pb2.Position(round=key.round, offset=key.offset)
        return common_pb2.LookupRequest(position=position)
    return common_pb2.LookupRequest(id=key)


def _require_about(proof: InclusionStatus, key: bytes | Position) -> None:
    require(key in (proof.id, proof.position), "mismatch", "it proves something else")


def _answer_so_far(call: asyncio.Task[T]) -> T | None:
    with suppress(Refusal):
        return call.result() if call.done() else None
    return None


def _is_absent(refusal: Refusal) -> bool:
    return refusal.code in ("not_found", "void")


def _commonest_reason(refusals: list[Refusal], max_faulty: int) -> Refusal:
    """Why a look-up got no answer. A "never" takes more than f members, or it may be false."""
    codes = Counter(refusal.code for refusal in refusals)
    reasons = [
        refusal
        for refusal in refusals
        if not _is_absent(refusal)
        and (not refusal.retry.is_final or codes[refusal.code] > max_faulty)
    ]
    no_reason = Refusal("internal", "the members do not agree on why they refuse")
    return max(reasons, key=lambda refusal: codes[refusal.code], default=no_reason)
