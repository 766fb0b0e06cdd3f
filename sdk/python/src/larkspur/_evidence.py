"""Evidence: docs/spec/formats.md, section 10."""

from collections.abc import Iterator
from dataclasses import dataclass
from enum import StrEnum
from itertools import product
from typing import Self

from ._chain import MAX_LOOKBACK, CertificateKind, ConfirmedHeader, Header, Preconfirmation
from ._committee import Committee
from ._crypto import EntryProof, header_leaf, proves, require_ed25519, tagged, tagged_hash
from ._encoding import Path, Reader, encode_file, encode_optional, encode_path
from ._errors import Invalid, require

_TIMEOUT_BYTES = 88


class Conflict(StrEnum):
    """Why two claims cannot both be true."""

    TWO_TRANSACTIONS = "two_transactions"
    TWO_POSITIONS = "two_positions"
    TWO_HEADERS = "two_headers"
    BROKEN_CHAIN = "broken_chain"
    DROPPED_HEADER = "dropped_header"


@dataclass(frozen=True)
class Verdict:
    """What evidence proves.

    `culprits` are the numbers of at least f+1 faulty members. There are none if one claim is early,
    the other is of a later view, and the evidence has no opening.
    """

    conflict: Conflict
    culprits: tuple[int, ...]
    epoch: int
    """The epoch whose members those numbers are."""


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
class Ancestor:
    """What a header's history has at a lower height."""

    digest: bytes
    path: Path

    def check(self, height: int, later: Header) -> None:
        leaf = header_leaf(self.digest)
        holds = proves(self.path, leaf, height - 1, later.height - 1, later.history_root)
        require(holds, "mismatch", "the ancestor is not in that history")


@dataclass(frozen=True)
class Tc:
    """A timeout certificate: a bit for each signer, and their encoded timeouts."""

    bits: int
    timeouts: tuple[bytes, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        bits, count = int.from_bytes(reader.take(16)), reader.u32()
        return cls(bits, tuple(reader.take(_TIMEOUT_BYTES) for _ in range(count)))

    def encode(self) -> bytes:
        return self.bits.to_bytes(16) + len(self.timeouts).to_bytes(4) + b"".join(self.timeouts)

    def dropped_by(self, committee: Committee, early: Header) -> list[int] | None:
        """Its signers, if it is valid and drops `early`."""
        signers = [member for member in range(self.bits.bit_length()) if self.bits >> member & 1]
        if not committee.quorum <= len(signers) == len(self.timeouts):
            return None
        prefix = committee.network + committee.epoch.to_bytes(8)
        for signer, timeout in zip(signers, self.timeouts, strict=True):
            reader = Reader(timeout)
            view, high = reader.u64(), (reader.u64(), reader.u64())
            drops = view >= early.view and high < (early.view, early.height)
            if not drops or signer >= len(committee.members):
                return None
            message = tagged(b"member", tagged_hash(b"timeout", prefix + reader.since(0)))
            key = committee.members[signer].identity_key
            try:
                require_ed25519(key, message, reader.take(64), "member")
            except Invalid:
                return None
        return signers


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
        if parent and not parent.closes_epoch:
            parent.check(committee)
        if header != rival or self.path:
            header.check_among(self.path, rival.height - 1, rival.history_root)
        require(
            header.view > view
            and rival.height - header.height <= MAX_LOOKBACK
            and (header.parent == parent.digest if parent else header.height == 1)
            and (parent is None or parent.view <= view)
            and header.checkpoint == tagged_hash(b"checkpoint", self.checkpoint),
            "mismatch",
            "the opening is not where the rival chain left that view",
        )

    def dropped_by(self, committee: Committee, early: Header) -> list[int] | None:
        """The signers of the checkpoint's TC, if it has a valid one that drops `early`."""
        reader = Reader(self.checkpoint)
        try:
            return Tc.read(reader).dropped_by(committee, early) if reader.flag() else None
        except Invalid:
            return None


@dataclass(frozen=True)
class Evidence:
    """A claim and its rival. They prove nothing until `Verifier.evidence` has passed `encoded`."""

    first: Claim
    second: Claim | Tc
    opening: Opening | None = None
    ancestor: Ancestor | None = None
    """What the history of the claim `second` has at the height of `first`."""

    @classmethod
    def read(cls, reader: Reader) -> Self:
        reader.file(b"LKEV", 3)
        first, kind = Claim.read(reader), reader.take(1)[0]
        require(kind <= 2, "malformed", "an unknown kind of rival")
        second = Tc.read(reader) if kind == 2 else Claim.read(reader)
        ancestor = Ancestor(reader.take(32), reader.path()) if kind == 1 else None
        return cls(first, second, Opening.read(reader) if reader.flag() else None, ancestor)

    @property
    def encoded(self) -> bytes:
        """The `.lkev` file."""
        second, ancestor = self.second.encode(), self.ancestor
        if isinstance(self.second, Tc):
            rival = b"\2" + second
        elif ancestor:
            rival = b"\1" + second + ancestor.digest + encode_path(ancestor.path)
        else:
            rival = b"\0" + second
        opening = encode_optional(self.opening.encode() if self.opening else None)
        return encode_file(b"LKEV", 3, self.first.encode(), rival, opening)

    def claims(self) -> list[Claim]:
        return [each for each in (self.first, self.second) if isinstance(each, Claim)]

    def conflict(self) -> Conflict | None:
        """How two claims conflict. Checks no signature and no path."""
        return self._best_conflict()[0]

    def lacks_opening(self) -> bool:
        """Whether the claims conflict, but name nobody without an opening."""
        return self._best_conflict()[1] and self.opening is None

    def spans_epochs(self) -> bool:
        """Whether it gives one transaction a position in each of two epochs."""
        if isinstance(self.second, Tc) or self.opening or self.ancestor:
            return False
        return any(
            conflict == Conflict.TWO_POSITIONS and a.epoch != b.epoch
            for conflict, a, b in self._conflicts(self.first, self.second)
        )

    def judge(self, committee: Committee) -> Verdict:
        """What it proves, if its claims have been verified."""
        # Retired keys could have forged the older claim.
        if self.spans_epochs():
            return Verdict(Conflict.TWO_POSITIONS, (), committee.epoch)
        if isinstance(self.second, Tc):
            return self._judge_tc(committee, self.second)
        if self.ancestor:
            self.ancestor.check(self.first.certified.header.height, self.second.certified.header)
        conflict, needs_opening = self._best_conflict()
        if conflict is None:
            raise Invalid("no_conflict", "both claims may be true")
        early, rival = self.first, self.second
        if not any(map(early.may_be_abandoned_for, rival.headers())):
            early, rival = rival, early
        ours, theirs = early.certified.header, rival.certified.header
        # Even a signer that has not seen that height has only one history tree.
        is_fork = not self.opening and ours.height == theirs.height and ours.digest != theirs.digest
        is_answerable = is_fork or self._is_within_lookback(committee)
        against = list(rival.certified.signers) if is_answerable else []
        if self.opening:
            require(needs_opening, "mismatch", "the claims need no opening")
            self.opening.check(committee, early.certified.header.view, rival.certified.header)
            against = self.opening.dropped_by(committee, early.certified.header) or against
        elif needs_opening:
            against = []
        return Verdict(
            conflict, tuple(m for m in early.certified.signers if m in against), committee.epoch
        )

    def _is_within_lookback(self, committee: Committee) -> bool:
        """Whether those who signed both claims must have seen all the headers that are shown."""
        heights = [[header.height for header in claim.headers()] for claim in self.claims()]
        signed = min(map(max, heights))
        if self.opening:
            heights.append([self.opening.header.height])
        keeps_history = committee.parameters.max_lifetime_ms >= MAX_LOOKBACK * 1000
        return signed - min(map(min, heights)) <= (MAX_LOOKBACK if keeps_history else 0)

    def _judge_tc(self, committee: Committee, tc: Tc) -> Verdict:
        early = self.first.certified
        against = tc.dropped_by(committee, early.header)
        if against is None or early.kind != CertificateKind.EARLY:
            raise Invalid("no_conflict", "the TC drops no early certificate")
        require(self.opening is None, "mismatch", "a TC needs no opening")
        return Verdict(
            Conflict.DROPPED_HEADER,
            tuple(m for m in early.signers if m in against),
            committee.epoch,
        )

    def _best_conflict(self) -> tuple[Conflict | None, bool]:
        """The first conflict that needs no opening, or else the first, and whether it needs one."""
        if isinstance(self.second, Tc):
            return None, False
        found = [
            (conflict, self.first.may_be_abandoned_for(b) or self.second.may_be_abandoned_for(a))
            for conflict, a, b in self._conflicts(self.first, self.second)
        ]
        return min(found, key=lambda each: each[1]) if found else (None, False)

    def _conflicts(self, a: Claim, b: Claim) -> Iterator[tuple[Conflict, Header, Header]]:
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
        if self.ancestor and self.ancestor.digest != a.certified.header.digest:
            yield Conflict.TWO_HEADERS, a.certified.header, b.certified.header
