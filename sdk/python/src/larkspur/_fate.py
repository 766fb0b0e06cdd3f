"""Whether a transaction may be replaced by a newly signed one."""

import time
from contextlib import suppress

from ._errors import Invalid, Refusal, require
from ._ledger import (
    NO_SIGNATURE,
    AbsenceProof,
    Dead,
    Fate,
    FinalRound,
    ForcedProof,
    NotYetKnown,
    Settled,
    SettlementProof,
)
from ._ledger_calls import LedgerCalls, poll
from ._rpc import as_refusal
from ._transaction import SenderKey, Transaction
from .v1 import ledger_pb2


class Fates(LedgerCalls):
    """The part of `Client` that proves a transaction settled or dead."""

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
                absence = await self._ledgers_word(self.verifier.absence_proof, response.proof)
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


def _fate_if_absent(transaction: Transaction, final: FinalRound) -> Fate:
    """On Ethereum, for a transaction that has no position and no slot as of this round."""
    if not final.decides(transaction):
        return NotYetKnown()
    return Dead(AbsenceProof(final, NO_SIGNATURE, transaction, b""))
