"""Offline verification: bytes in, and what they prove out."""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import lru_cache
from typing import TypeVar

from ._arguments import expect
from ._chain import Batch, CertifiedHeader, ConfirmedHeader, Preconfirmation
from ._committee import Committee
from ._crypto import ML_DSA_SIGNATURE_BYTES
from ._encoding import Position, Reader, decode
from ._epochs import Committees
from ._errors import Invalid, require
from ._evidence import Evidence, Verdict
from ._excerpt import Excerpt
from ._ledger import AbsenceProof, FinalRound, ForcedProof, ForcedReceipt, Inbox, SettlementProof
from ._transaction import Transaction

Signed = TypeVar("Signed", Transaction, ForcedReceipt, AbsenceProof)

# One of ML-DSA-65 takes 140 kB of memory with 31 members.
_CACHED_LONG_CERTIFICATES = 256


@dataclass(frozen=True, slots=True)
class UpperBound:
    """The transaction is at its forced slot, unless the committee has sequenced it earlier."""

    slot: Position

    def __str__(self) -> str:
        return f"{self.slot} or earlier"


@dataclass(frozen=True, slots=True)
class Paid:
    """A transaction that has a position for ever, and the verified proof of that."""

    transaction: Transaction
    proof: Preconfirmation | SettlementProof | ForcedProof

    @property
    def position(self) -> Position | UpperBound:
        """For a bound, `Client.wait_settled` with the transaction's id gives the exact position."""
        if isinstance(self.proof, ForcedProof) and not self.transaction.ledger_only:
            return UpperBound(self.proof.position)
        return self.proof.position


def claimed_round(proof: bytes) -> FinalRound | None:
    """The round that a settlement proof or a forced proof rests on, unverified."""
    expect(proof, bytes | bytearray, "the proof", "bytes")
    if proof.startswith(b"LKSP"):
        return decode(proof, SettlementProof.read).round
    return decode(proof, ForcedProof.read).round if proof.startswith(b"LKFP") else None


class Verifier:
    """Needs no network. Each method returns what it verified, or raises `Invalid`.

    It remembers the `cached_certificates` that it used last, so the pre-confirmations of one batch
    share one signature check. Threads may share it.

    On Ethereum, whatever rests on a round raises `needs_chain` without its `round_digest`: what the
    contract has for the round's number, in a finalized block.
    """

    def __init__(self, committee: Committee | Committees, cached_certificates: int = 4096) -> None:
        def verify(data: bytes) -> ConfirmedHeader:
            certified = decode(data, ConfirmedHeader.read)
            certified.verify(committees.nearest(certified.header.epoch))
            return certified

        expect(committee, Committee | Committees, "the committee", "one from Committee.load")
        committees = committee if isinstance(committee, Committees) else Committees(committee)
        self.committees = committees
        """What it trusts. Have that `learn` closing proofs, and this verifies later epochs too."""
        # By all the bytes, so nothing can ride on a good header. Failures are not remembered.
        self._short = lru_cache(cached_certificates)(verify)
        self._long = lru_cache(min(cached_certificates, _CACHED_LONG_CERTIFICATES))(verify)

    def _certified(self, data: bytes) -> ConfirmedHeader:
        return (self._short if len(data) < ML_DSA_SIGNATURE_BYTES else self._long)(data)

    @property
    def committee(self) -> Committee:
        """The newest committee that it knows."""
        return self.committees.newest

    def payment(
        self,
        proof: bytes,
        *,
        sender: bytes | None,
        payload: bytes,
        transaction: bytes | None = None,
        round_digest: bytes | None = None,
    ) -> Paid:
        """Verifies that a pre-confirmation, settlement proof or forced proof is of this payment.

        `sender` is the payer's public key, or None if anyone may pay. Put a reference of your own
        in `payload`, or one payment could serve for two orders. The ledger's proofs name only an
        id, so they need the signed `transaction`.
        """
        # A string equals no bytes, so a true payment would be called another's.
        expect(proof, bytes | bytearray, "the proof", "bytes")
        expect(sender, bytes | bytearray | None, "sender", "a public key in bytes, or None")
        expect(payload, bytes | bytearray | memoryview, "payload", "bytes")
        proved: Preconfirmation | SettlementProof | ForcedProof
        if proof.startswith(b"LKSP"):
            proved = self.settlement_proof(proof, round_digest)
        elif proof.startswith(b"LKFP"):
            proved = self.forced_proof(proof, round_digest)
        else:
            proved = self.preconfirmation(proof)
        paid = proved.transaction if isinstance(proved, Preconfirmation) else None
        if paid is None:
            if transaction is None:
                raise Invalid("mismatch", "the proof does not show what was paid")
            paid = Transaction.decode(transaction)
            paid.verify_signed(self.committee)
        require(paid.id == proved.id, "mismatch", "the proof is of another transaction")
        require(sender in (None, paid.sender), "mismatch", "the payment is from another sender")
        require(paid.payload == payload, "mismatch", "the payment has another payload")
        return Paid(paid, proved)

    def preconfirmation(
        self, data: bytes, *, id: bytes | None = None, now_ms: int | None = None
    ) -> Preconfirmation:
        """Verifies a `.lkpc` file.

        Pass the `id` that you care about, or else read the result's transaction: a valid
        pre-confirmation of some other transaction proves nothing of yours. One that is dated over
        five minutes after `now_ms`, by default this machine's clock, is refused.
        """
        expect(id, bytes | bytearray | None, "id", "bytes")
        proof = decode(data, Preconfirmation.read)
        header = proof.certified.header
        committee = self._check(proof.certified)
        if proof.transaction:
            require(proof.transaction.id == proof.id, "mismatch", "it holds another transaction")
            proof.transaction.verify(committee)
        proof.slot.check(header.count, header.entries_root)
        header.check_lifetime(committee, proof.id, proof.slot.entry)
        if proof.transaction:
            proof.transaction.check_slot(forced=proof.slot.entry < header.forced)
        proof.certified.check_clock(now_ms)
        require(id is None or id == proof.id, "mismatch", "it confirms another transaction")
        return proof

    def certified_header(self, data: bytes) -> CertifiedHeader:
        """Verifies a header with a final certificate."""
        return self.confirmed_header(decode(data, CertifiedHeader.read).encoded).as_final()

    def confirmed_header(self, data: bytes) -> ConfirmedHeader:
        """Verifies a header with a certificate of either kind."""
        certified = decode(data, ConfirmedHeader.read)
        self._check(certified)
        return certified

    def batch(self, data: bytes) -> Batch:
        batch = decode(data, Batch.read)
        self._check(batch.certified)
        return batch

    def excerpt(self, data: bytes, senders: Collection[bytes]) -> Excerpt:
        """Verifies some entries of a batch, which must be those of `senders`."""
        excerpt = decode(data, Excerpt.read)
        is_asked = all(transaction.sender in senders for _, transaction in excerpt.entries)
        require(is_asked, "mismatch", "an entry is another sender's")
        excerpt.verify_entries(self._check(excerpt.certified))
        return excerpt

    def transaction(self, data: bytes) -> Transaction:
        return self._signed(data, Transaction.read)

    def final_round(self, data: bytes, round_digest: bytes | None = None) -> FinalRound:
        final = decode(data, FinalRound.read)
        final.verify(self.committee, round_digest)
        return final

    def inbox(self, data: bytes, round_digest: bytes | None = None) -> Inbox:
        inbox = decode(data, Inbox.read)
        inbox.round.verify(self.committee, round_digest)
        return inbox

    def forced_receipt(self, data: bytes) -> ForcedReceipt:
        """Verifies a `.lkfr` file. Compare its `id` with yours."""
        return self._signed(data, ForcedReceipt.read)

    def forced_proof(self, data: bytes, round_digest: bytes | None = None) -> ForcedProof:
        """Verifies a `.lkfp` file. Compare its `id` with yours."""
        proof = decode(data, ForcedProof.read)
        proof.verify(self.committee, round_digest)
        return proof

    def settlement_proof(self, data: bytes, round_digest: bytes | None = None) -> SettlementProof:
        """Verifies a `.lksp` file. Compare its `id` with yours."""
        proof = decode(data, SettlementProof.read)
        proof.verify(self.committees, round_digest)
        return proof

    def absence_proof(self, data: bytes) -> AbsenceProof:
        """Verifies a `.lkap` file, which proves a transaction dead. Compare its `id` with yours."""
        return self._signed(data, AbsenceProof.read)

    def evidence(self, data: bytes) -> Verdict:
        """Verifies a `.lkev` file, and names the members that it proves faulty."""
        evidence = decode(data, Evidence.read)
        committee = self.committees.nearest(evidence.first.certified.header.epoch)
        for claim in evidence.claims():
            if not evidence.spans_epochs():
                claim.certified.header.check(committee)
            header = self._certified(claim.certified.encoded).header
            if claim.slot:
                claim.slot.check(header.count, header.entries_root)
        return evidence.judge(committee)

    def _check(self, certified: ConfirmedHeader) -> Committee:
        """Returns the committee that certified it."""
        committee = self.committees.of(certified.header)
        self._certified(certified.encoded)
        return committee

    def _signed(self, data: bytes, read: Callable[[Reader], Signed]) -> Signed:
        value = decode(data, read)
        value.verify(self.committee)
        return value
