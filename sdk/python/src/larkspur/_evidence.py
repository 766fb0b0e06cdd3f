"""Evidence: docs/spec/formats.md, section 10."""

from collections.abc import Iterator
from dataclasses import dataclass
from enum import StrEnum
from itertools import product
from typing import Self

from ._chain import CertificateKind, ConfirmedHeader, Header, Preconfirmation
from ._committee import Committee
from ._crypto import EntryProof, require_ed25519, tagged, tagged_hash
from ._encoding import Path, Reader, encode_file, encode_optional, encode_path
from ._errors import Invalid, require


class Conflict(StrEnum):
    """Why two claims cannot both be true."""

    TWO_TRANSACTIONS = "two_transactions"
    TWO_POSITIONS = "two_positions"
    TWO_HEADERS = "two_headers"
    BROKEN_CHAIN = "broken_chain"


@dataclass(frozen=True)
class Verdict:
    """What evidence proves.

    `culprits` are the numbers of at least f+1 faulty members. There are none if one claim is early,
    the other is of a later view, and the evidence has no opening.
    """

    conflict: Conflict
    culprits: tuple[int, ...]


@dataclass(frozen=True)
class Claim:
    """A certified header, and perhaps one of its entries."""

    certified: ConfirmedHeader
    slot: EntryProof | None = None

    @classmethod
    def of(cls, preconfirmation: Preconfirmation) -> Self:
        return cls(preconfirmation.certified, preconfirmation.slot)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(ConfirmedHeader.read(reader), EntryProof.read(reader) if reader.flag() else None)

    def encode(self) -> bytes:
        return self.certified.encoded + encode_optional(self.slot.encode() if self.slot else None)

    def headers(self) -> list[Header]:
        voucher = self.certified.voucher
        return [self.certified.header, voucher.later] if voucher else [self.certified.header]

    def may_be_abandoned_for(self, rival: Header) -> bool:
        certified = self.certified
        return certified.kind == CertificateKind.EARLY and certified.header.view < rival.view


@dataclass(frozen=True)
class Opening:
    """Where a rival chain first went past the view of an early claim."""

    header: Header
    path: Path
    parent: Header | None
    checkpoint: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        header, path = Header.read(reader), reader.path()
        parent = Header.read(reader) if reader.flag() else None
        return cls(header, path, parent, reader.take(reader.u32()))

    def encode(self) -> bytes:
        parent = encode_optional(self.parent.encoded if self.parent else None)
        checkpoint = len(self.checkpoint).to_bytes(4) + self.checkpoint
        return self.header.encoded + encode_path(self.path) + parent + checkpoint

    def check(self, committee: Committee, view: int, rival: Header) -> None:
        header, parent = self.header, self.parent
        header.check(committee)
        if parent:
            parent.check(committee)
        if header != rival or self.path:
            header.check_among(self.path, rival.height - 1, rival.history_root)
        require(
            header.view > view
            and (header.parent == parent.digest if parent else header.height == 1)
            and (parent is None or parent.view <= view)
            and header.checkpoint == tagged_hash(b"checkpoint", self.checkpoint),
            "mismatch",
            "the opening is not where the rival chain left that view",
        )

    def dropped_by(self, committee: Committee, early: Header) -> list[int] | None:
        """The signers of the checkpoint's TC, if it has a valid one that drops `early`."""
        reader, prefix = Reader(self.checkpoint), committee.network + committee.epoch.to_bytes(8)
        try:
            if not reader.flag():
                return None
            bits = int.from_bytes(reader.take(16))
            signers = [member for member in range(bits.bit_length()) if bits >> member & 1]
            if not committee.quorum <= len(signers) == reader.u32():
                return None
            for signer in signers:
                start = reader.at
                view, high = reader.u64(), (reader.u64(), reader.u64())
                drops = view >= early.view and high < (early.view, early.height)
                if not drops or signer >= len(committee.members):
                    return None
                message = tagged(b"member", tagged_hash(b"timeout", prefix + reader.since(start)))
                key = committee.members[signer].identity_key
                require_ed25519(key, message, reader.take(64), "member")
        except Invalid:
            return None
        return signers


@dataclass(frozen=True)
class Evidence:
    """Two claims. They prove nothing until `Verifier.evidence` has passed `encoded`."""

    first: Claim
    second: Claim
    opening: Opening | None = None

    @classmethod
    def read(cls, reader: Reader) -> Self:
        reader.file(b"LKEV", 2)
        first, second = Claim.read(reader), Claim.read(reader)
        return cls(first, second, Opening.read(reader) if reader.flag() else None)

    @property
    def encoded(self) -> bytes:
        """The `.lkev` file."""
        opening = encode_optional(self.opening.encode() if self.opening else None)
        return encode_file(b"LKEV", 2, self.first.encode(), self.second.encode(), opening)

    def conflict(self) -> Conflict | None:
        """Checks no signature."""
        return self._best_conflict()[0]

    def lacks_opening(self) -> bool:
        """Whether the claims conflict, but name nobody without an opening."""
        return self._best_conflict()[1] and self.opening is None

    def judge(self, committee: Committee) -> Verdict:
        """What it proves, if both claims have been verified."""
        conflict, needs_opening = self._best_conflict()
        if conflict is None:
            raise Invalid("no_conflict", "both claims may be true")
        early, rival = self.first, self.second
        if not any(map(early.may_be_abandoned_for, rival.headers())):
            early, rival = rival, early
        against = list(rival.certified.signers)
        if self.opening:
            require(needs_opening, "mismatch", "the claims need no opening")
            self.opening.check(committee, early.certified.header.view, rival.certified.header)
            against = self.opening.dropped_by(committee, early.certified.header) or against
        elif needs_opening:
            against = []
        return Verdict(conflict, tuple(m for m in early.certified.signers if m in against))

    def _best_conflict(self) -> tuple[Conflict | None, bool]:
        """The first conflict that needs no opening, or else the first, and whether it needs one."""
        found = [
            (conflict, self.first.may_be_abandoned_for(b) or self.second.may_be_abandoned_for(a))
            for conflict, a, b in self._conflicts()
        ]
        return min(found, key=lambda each: each[1]) if found else (None, False)

    def _conflicts(self) -> Iterator[tuple[Conflict, Header, Header]]:
        a, b = self.first, self.second
        if a.slot and b.slot:
            own = (a.certified.header, b.certified.header)
            here, there = own[0].position(a.slot.entry), own[1].position(b.slot.entry)
            if here == there and a.slot.id != b.slot.id:
                yield Conflict.TWO_TRANSACTIONS, *own
            if here != there and a.slot.id == b.slot.id:
                yield Conflict.TWO_POSITIONS, *own
        for pair in product(a.headers(), b.headers()):
            low, high = sorted(pair, key=lambda header: header.height)
            if low.height == high.height:
                if low.digest != high.digest:
                    yield Conflict.TWO_HEADERS, *pair
            elif not low.may_lead_to(high):
                yield Conflict.BROKEN_CHAIN, *pair
