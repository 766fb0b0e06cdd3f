"""A client's calls to the ledger, and its checks of what the ledger has signed."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from ._arguments import expect, expect_key, expect_transaction
from ._catch_up import CatchUp
from ._chain import CertifiedHeader
from ._committee import Committee
from ._encoding import Path, Position, decode, decode_path
from ._epochs import Committees
from ._errors import Invalid, Refusal, require
from ._ethereum import EthereumNode
from ._fork import claim_grpc
from ._ledger import (
    FinalRound,
    ForcedProof,
    ForcedReceipt,
    InclusionStatus,
    SettlementProof,
)
from ._members import Members, Options
from ._restart import Restarts
from ._retired import Signed, confirm_if_retired, require_present_key
from ._rpc import Response, Server, as_refusal
from ._search import LogSearch
from ._transaction import Transaction
from ._verifier import Verifier
from .v1 import common_pb2, ledger_pb2

T = TypeVar("T")
S = TypeVar("S", bound=Signed)

POLL_S = 0.25
# How long a follower has to itself, before the contract is asked for a forced proof.
_FOLLOWER_HEAD_START_S = 2.0


class LedgerCalls:
    """The part of `Client` that all its other parts use."""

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
        ledger = self._ledger
        try:
            return await ledger.call(method, request, response, timeout_s)
        except Refusal as refusal:
            if self.options.ledger_url or refusal.code not in ("unreachable", "unknown_path"):
                raise
            await self._catch_up.search(self._members.seated())
            if self._ledger is ledger:
                raise
        return await self._ledger.call(method, request, response, timeout_s)

    async def refresh_committees(
        self, until: Callable[[Committee], bool] | None = None
    ) -> Committees:
        """Asks the ledger and every member for closing proofs now.

        It waits for no more answers once `until` holds of the newest committee.

        Raises `Refusal` if none of them answers. Once one epoch has two closing proofs, this and
        every call to the members raises `SafetyViolation`.
        """
        await self._catch_up.ask_everyone(self._members.seated(), until)
        return self.committees

    async def verify(self, data: bytes) -> SettlementProof | ForcedProof:
        """Verifies a `.lksp` or `.lkfp` file, with any new closing proofs fetched first.

        It asks the Ethereum node, if any. The ledger must confirm a proof under a key that it has
        retired. A `Refusal` says nothing against the proof.
        """
        verify = await self._verifier_of(data)
        await self._learn_ledger_keys()
        proof = await self._from_anyone(verify, data)
        await confirm_if_retired(self.committee, proof, self._served_inclusion)
        return proof

    async def _learn_ledger_keys(self) -> None:
        if not self.committee.contract:
            await self._catch_up.refresh_if_due(self._members.seated, "second")
            # After rival closing proofs, it cannot tell which key is the present one.
            self._catch_up.check_running()

    async def _verifier_of(self, data: bytes) -> Callable[[bytes], SettlementProof | ForcedProof]:
        expect(data, bytes | bytearray, "the proof", "bytes")
        if data.startswith(b"LKFP"):
            digest = await self._digest(decode(data, ForcedProof.read).round)
            return partial(self.verifier.forced_proof, round_digest=digest)
        digest = await self._digest(decode(data, SettlementProof.read).round)
        return partial(self.verifier.settlement_proof, round_digest=digest)

    async def _digest(self, claimed: FinalRound) -> bytes | None:
        return await self._node.digest(claimed.round) if self._node else None

    async def _newest_round(self, data: bytes) -> FinalRound:
        final = await self._verified_round(data)
        require_present_key(self.committee, final)
        return final

    async def _verified_round(self, data: bytes) -> FinalRound:
        """For history, which a follower serves as it was first signed."""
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
                await self._ledgers_word(self.verifier.forced_receipt, response.receipt)
                if response.receipt
                else await self._ledgers_word(
                    self.verifier.settlement_proof, response.settlement_proof
                )
            )
            require_about(proof, transaction.id)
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
                "Lookup", lookup_request(key), ledger_pb2.Standing, self.options.deadline_s
            )
        except Refusal as refusal:
            if is_absent(refusal):
                return None
            raise
        with as_refusal():
            proof = await self._verify_inclusion(response)
            require_about(proof, key)
        return proof

    async def _from_ledger(self, verify: Callable[[bytes], T], data: bytes) -> T:
        return await self._catch_up.verified(self._ledger, verify, data)

    async def _ledgers_word(self, verify: Callable[[bytes], S], data: bytes) -> S:
        """The same for what the ledger has signed, which must be by its present key."""
        answer = await self._from_ledger(verify, data)
        require_present_key(self.committee, answer)
        return answer

    async def _from_anyone(self, verify: Callable[[bytes], T], data: bytes) -> T:
        return await self._catch_up.verified_by_anyone(self._members.seated(), verify, data)

    async def _verify_inclusion(self, response: ledger_pb2.Standing) -> InclusionStatus:
        match response.WhichOneof("proof"):
            case "settlement_proof" | "forced_proof":
                data = response.settlement_proof or response.forced_proof
                return await self._ledgers_word(await self._verifier_of(data), data)
            case "receipt":
                return await self._ledgers_word(self.verifier.forced_receipt, response.receipt)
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
            return await self._newest_round(status.final_round) if status.final_round else None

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
            final = await self._newest_round(response.final_round)
            return final, [decode_path(path) for path in response.header_paths]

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


async def poll(ask: Callable[[], Awaitable[T | None]]) -> T:
    """Asks until there is an answer, or a refusal that time will not cure."""
    while True:
        try:
            if (answer := await ask()) is not None:
                return answer
        except Refusal as refusal:
            if refusal.retry.is_final or refusal.code == "pruned":
                raise
        await asyncio.sleep(POLL_S)


def lookup_request(key: bytes | Position) -> common_pb2.LookupRequest:
    if isinstance(key, Position):
        position = common_pb2.Position(round=key.round, offset=key.offset)
        return common_pb2.LookupRequest(position=position)
    return common_pb2.LookupRequest(id=key)


def require_about(proof: InclusionStatus, key: bytes | Position) -> None:
    require(key in (proof.id, proof.position), "mismatch", "it proves something else")


def is_absent(refusal: Refusal) -> bool:
    return refusal.code in ("not_found", "void")


def _answer_so_far(call: asyncio.Task[T]) -> T | None:
    with suppress(Refusal):
        return call.result() if call.done() else None
    return None
