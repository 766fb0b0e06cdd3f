"""What the ledger signs: docs/spec/formats.md, section 9."""

from dataclasses import dataclass, field
from typing import Self

from ._chain import Header, Preconfirmation
from ._committee import Committee
from ._crypto import EntryProof, entry_leaf, path_of, root, tagged, tagged_hash
from ._encoding import Path, Position, Reader, encode_file, encode_path
from ._epochs import Committees
from ._errors import require
from ._signatures import hash_signatures
from ._succession import Date, is_long, take_signature
from ._transaction import Transaction

_MAX_INBOX_BYTES = 6 << 20
# Each is one higher with a long signature.
_VERSIONS = {b"LKFR": 1, b"LKFP": 2, b"LKSP": 2, b"LKAP": 2}
NO_SIGNATURE = bytes(64)
"""What a contract's rounds have in the place of a signature."""


def _read_version(reader: Reader, letters: bytes) -> int:
    require(reader.take(4) == letters, "malformed", f"it does not begin {letters.decode()}")
    version, least = reader.u8(), _VERSIONS[letters]
    require(version in (least, least + 1), "version", f"version {version} needs a later release")
    return version


def _version(letters: bytes, *signatures: bytes) -> int:
    return _VERSIONS[letters] + any(map(is_long, signatures))


def _check_version(found: int, letters: bytes, *signatures: bytes) -> None:
    require(found == _version(letters, *signatures), "version", "its signatures have another")


def _date_of(id: bytes) -> Date:
    return Date(expiry_ms=int.from_bytes(id[:8]))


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
            signature=take_signature(reader),
            encoded=reader.since(start),
        )

    @property
    def date(self) -> Date:
        time_ms = max(self.closed_ms, self.settled_log_time_ms)
        return Date(max(self.round, self.settled_head.round), self.settled_height, time_ms)

    def verify(
        self, committee: Committee, round_digest: bytes | None = None, date: Date | None = None
    ) -> None:
        """`date` is that of whatever the round is to prove."""
        committee.require_network(self.network)
        if committee.contract and round_digest is not None:
            require(self.signature == NO_SIGNATURE, "malformed", "a contract signs no round")
            require(self.digest == round_digest, "not_on_chain", "the contract has another round")
            return
        date = self.date.also(date or Date())
        committee.require_ledger_signed(tagged(b"round", self.digest), self.signature, date)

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
        encoded = encode_file(
            b"LKFP", _version(b"LKFP", self.round.signature), self.round.encoded, slot.encode()
        )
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
        version = _read_version(reader, b"LKFR")
        receipt = cls(reader.id(), reader.position(), take_signature(reader), reader.since(0))
        _check_version(version, b"LKFR", receipt.signature)
        return receipt

    def verify(self, committee: Committee) -> None:
        message = tagged(b"receipt", committee.network + self.id + self.position.encode())
        # A receipt is given while the round before is the last.
        date = _date_of(self.id).also(Date(self.position.round - 1))
        committee.require_ledger_signed(message, self.signature, date)


@dataclass(frozen=True, slots=True)
class ForcedProof:
    """The transaction is final at `position` or earlier, but the segment before is still open."""

    round: FinalRound
    slot: EntryProof
    encoded: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        version = _read_version(reader, b"LKFP")
        proof = cls(FinalRound.read(reader), EntryProof.read(reader), reader.since(0))
        _check_version(version, b"LKFP", proof.round.signature)
        return proof

    @property
    def id(self) -> bytes:
        return self.slot.id

    @property
    def position(self) -> Position:
        return Position(self.round.round, self.slot.entry)

    def verify(self, committee: Committee, round_digest: bytes | None = None) -> None:
        self.round.verify(committee, round_digest, _date_of(self.id))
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
        version = _read_version(reader, b"LKSP")
        round_, header = FinalRound.read(reader), Header.read(reader)
        proof = cls(round_, header, reader.path(), EntryProof.read(reader), reader.since(0))
        _check_version(version, b"LKSP", round_.signature)
        return proof

    @classmethod
    def join(cls, round_: FinalRound, header_path: Path, header: Header, slot: EntryProof) -> Self:
        """Checks only the slot. The caller has verified the round, and the header's path to it."""
        slot.check(header.count, header.entries_root)
        fields = round_.encoded, header.encoded, encode_path(header_path), slot.encode()
        encoded = encode_file(b"LKSP", _version(b"LKSP", round_.signature), *fields)
        return cls(round_, header, header_path, slot, encoded)

    @property
    def id(self) -> bytes:
        return self.slot.id

    @property
    def position(self) -> Position:
        return self.header.position(self.slot.entry)

    def verify(self, known: Committees, round_digest: bytes | None = None) -> None:
        self.round.verify(known.newest, round_digest, self.header.date.also(_date_of(self.id)))
        self.header.check(known.nearest(self.header.epoch), is_settled=True)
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
        version = _read_version(reader, b"LKAP")
        round_, signature = FinalRound.read(reader), take_signature(reader)
        transaction = Transaction.read(reader)
        _check_version(version, b"LKAP", round_.signature, signature)
        return cls(round_, signature, transaction, reader.since(0))

    @property
    def id(self) -> bytes:
        return self.transaction.id

    def verify(self, committee: Committee) -> None:
        self.round.verify(committee)
        self.transaction.verify_signed(committee)
        message = tagged(b"absence", self.round.digest + self.id)
        date = self.round.date.also(_date_of(self.id))
        committee.require_ledger_signed(message, self.signature, date)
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
