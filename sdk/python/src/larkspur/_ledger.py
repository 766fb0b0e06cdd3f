"""What the ledger signs: docs/spec/formats.md, section 9."""

from dataclasses import dataclass, field
from typing import Self

from ._chain import Header, Preconfirmation
from ._committee import Committee
from ._crypto import EntryProof, entry_leaf, path_of, require_ed25519, root, tagged, tagged_hash
from ._encoding import Path, Position, Reader, encode_file, encode_path
from ._errors import require
from ._signatures import hash_signatures
from ._transaction import Transaction

_MAX_INBOX_BYTES = 6 << 20
NO_SIGNATURE = bytes(64)
"""What a contract's rounds have in the place of a signature."""


@dataclass(frozen=True, slots=True)
class FinalRound:
    """A closed round. All of the log before `settled_head` is final, and has no gap."""

    network: bytes = field(repr=False)
    round: int
    closed_ms: int
    parent: bytes = field(repr=False)
    forced: int
    forced_root: bytes = field(repr=False)
    forced_signatures: bytes = field(repr=False)
    settled_height: int
    settled_head: Position
    settled_root: bytes = field(repr=False)
    settled_digest: bytes = field(repr=False)
    settled_log_time_ms: int
    digest: bytes = field(repr=False)
    signature: bytes = field(repr=False)
    encoded: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.at
        return cls(
            network=reader.take(8),
            round=reader.u64(),
            closed_ms=reader.u64(),
            parent=reader.digest(),
            forced=reader.u32(),
            forced_root=reader.digest(),
            forced_signatures=reader.digest(),
            settled_height=reader.u64(),
            settled_head=reader.position(),
            settled_root=reader.digest(),
            settled_digest=reader.digest(),
            settled_log_time_ms=reader.u64(),
            digest=tagged_hash(b"round", reader.since(start)),
            signature=reader.take(64),
            encoded=reader.since(start),
        )

    def verify(self, committee: Committee, round_digest: bytes | None = None) -> None:
        committee.require_network(self.network)
        if committee.contract and round_digest is not None:
            require(self.signature == NO_SIGNATURE, "malformed", "a contract signs no round")
            require(self.digest == round_digest, "not_on_chain", "the contract has another round")
            return
        message = tagged(b"round", self.digest)
        require_ed25519(committee.require_ledger_key(), message, self.signature, "ledger")

    def decides(self, transaction: Transaction) -> bool:
        """Whether the transaction is dead if it is neither settled nor forced as of this round."""
        expiry_ms = transaction.expiry_ms
        may_be_sequenced = self.settled_log_time_ms < expiry_ms and not transaction.ledger_only
        return self.closed_ms >= expiry_ms and not may_be_sequenced

    def rules_out(self, header: Header) -> bool:
        """Whether `header` can never be in the settled log, going by this round alone."""
        steps = header.height - self.settled_height
        later_by_ms = header.log_time_ms - self.settled_log_time_ms
        if steps == 0:
            return header.digest != self.settled_digest
        if steps < 0:
            return later_by_ms > steps or header.end > self.settled_head
        return (
            later_by_ms < steps
            or header.first < self.settled_head
            or header.first.round > self.settled_head.round + steps
            or (steps == 1 and header.parent != self.settled_digest)
        )


@dataclass(frozen=True, slots=True)
class Inbox:
    """A final round, and the transactions that it forced."""

    round: FinalRound
    transactions: tuple[Transaction, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        round_ = FinalRound.read(reader)
        require(reader.left() <= _MAX_INBOX_BYTES, "malformed", "the inbox is over 6 MiB")
        forced = [Transaction.read(reader) for _ in range(round_.forced)]
        require(
            round_.forced_root == root([entry_leaf(tx.id) for tx in forced])
            and round_.forced_signatures == hash_signatures(forced, len(forced)),
            "mismatch",
            "the transactions are not those that the round forced",
        )
        for transaction in forced:
            transaction.check_slot(forced=True)
        return cls(round_, tuple(forced))

    def proof(self, entry: int) -> "ForcedProof":
        path = path_of([entry_leaf(it.id) for it in self.transactions], entry)
        slot = EntryProof(self.transactions[entry].id, entry, path)
        encoded = encode_file(b"LKFP", 2, self.round.encoded, slot.encode())
        return ForcedProof(self.round, slot, encoded)


@dataclass(frozen=True, slots=True)
class ForcedReceipt:
    """The transaction will settle at `position` or earlier, when the open round closes."""

    id: bytes
    position: Position
    signature: bytes = field(repr=False)
    encoded: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        reader.file(b"LKFR")
        return cls(reader.id(), reader.position(), reader.take(64), reader.since(0))

    def verify(self, committee: Committee) -> None:
        message = tagged(b"receipt", committee.network + self.id + self.position.encode())
        require_ed25519(committee.require_ledger_key(), message, self.signature, "ledger")


@dataclass(frozen=True, slots=True)
class ForcedProof:
    """The transaction is final at `position` or earlier, but the segment before is still open."""

    round: FinalRound
    slot: EntryProof
    encoded: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        reader.file(b"LKFP", version=2)
        return cls(FinalRound.read(reader), EntryProof.read(reader), reader.since(0))

    @property
    def id(self) -> bytes:
        return self.slot.id

    @property
    def position(self) -> Position:
        return Position(self.round.round, self.slot.entry)

    def verify(self, committee: Committee, round_digest: bytes | None = None) -> None:
        self.round.verify(committee, round_digest)
        self.slot.check(self.round.forced, self.round.forced_root)


@dataclass(frozen=True, slots=True)
class SettlementProof:
    """The transaction is final at exactly `position`, with no gap before it."""

    round: FinalRound
    header: Header
    header_path: Path = field(repr=False)
    slot: EntryProof
    encoded: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        reader.file(b"LKSP", version=2)
        round_, header = FinalRound.read(reader), Header.read(reader)
        return cls(round_, header, reader.path(), EntryProof.read(reader), reader.since(0))

    @classmethod
    def join(cls, round_: FinalRound, header_path: Path, held: Preconfirmation) -> Self:
        """Checks only the slot. The caller has verified the round, and the header's path to it."""
        header, slot = held.certified.header, held.slot
        slot.check(header.count, header.entries_root)
        fields = round_.encoded, header.encoded, encode_path(header_path), slot.encode()
        return cls(round_, header, header_path, slot, encode_file(b"LKSP", 2, *fields))

    @property
    def id(self) -> bytes:
        return self.slot.id

    @property
    def position(self) -> Position:
        return self.header.position(self.slot.entry)

    def verify(self, committee: Committee, round_digest: bytes | None = None) -> None:
        self.round.verify(committee, round_digest)
        self.header.check(committee, is_settled=True)
        self.header.check_among(
            self.header_path, self.round.settled_height, self.round.settled_root
        )
        self.slot.check(self.header.count, self.header.entries_root)


@dataclass(frozen=True, slots=True)
class AbsenceProof:
    """The transaction is dead: it has no position, and can never get one."""

    round: FinalRound
    signature: bytes = field(repr=False)
    transaction: Transaction
    encoded: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        reader.file(b"LKAP", version=2)
        round_, signature = FinalRound.read(reader), reader.take(64)
        return cls(round_, signature, Transaction.read(reader), reader.since(0))

    @property
    def id(self) -> bytes:
        return self.transaction.id

    def verify(self, committee: Committee) -> None:
        self.round.verify(committee)
        self.transaction.verify_signed(committee)
        message = tagged(b"absence", self.round.digest + self.id)
        require_ed25519(committee.require_ledger_key(), message, self.signature, "ledger")
        dead = self.round.decides(self.transaction)
        require(dead, "premature", "the transaction may still settle after this round")


InclusionStatus = SettlementProof | ForcedProof | ForcedReceipt | Preconfirmation
"""The strongest thing that the ledger can prove. A pre-confirmation means posted."""


@dataclass(frozen=True, slots=True)
class Settled:
    """Do not sign a replacement: it is final, behind the settled head or ahead of it."""

    proof: SettlementProof | ForcedProof


@dataclass(frozen=True, slots=True)
class Dead:
    """A replacement may be signed. The proof is verified, or on Ethereum unsigned."""

    proof: AbsenceProof


@dataclass(frozen=True, slots=True)
class NotYetKnown:
    """Do not sign a replacement yet: it may still settle."""


Fate = Settled | Dead | NotYetKnown
"""The answer to "may I sign a replacement?". It rests on the ledger's signature alone."""
