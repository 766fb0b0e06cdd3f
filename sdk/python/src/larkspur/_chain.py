"""Headers, pre-confirmations and batches: docs/spec/formats.md, sections 6 to 8."""

import time
from dataclasses import dataclass, field, replace
from enum import StrEnum
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple, Self

from py_arkworks_bls12381 import G2Point

from ._committee import MAX_BLS_SUCCESSOR_BYTES, MAX_ML_DSA_MEMBERS, Committee
from ._crypto import (
    ML_DSA_SIGNATURE_BYTES,
    SIG,
    EntryProof,
    bls,
    entry_leaf,
    header_leaf,
    ml_dsa,
    proves,
    root,
    tagged,
    tagged_hash,
    void_leaf,
)
from ._encoding import U64_MAX, ZERO, Path, Position, Reader, encode_file, encode_optional
from ._errors import Invalid, require
from ._signatures import hash_signatures, read_parts
from ._succession import Date
from ._transaction import Transaction

MAX_BATCH_BYTES = 16 << 20
_MAX_CHECKPOINT_BYTES, _MAX_CLOSING_CHECKPOINT_BYTES = 32 << 10, 128 << 10
# The same, if it ends with a file that is too long to have BLS keys.
_MAX_LONG_CHECKPOINT_BYTES = 320 << 10
_BATCH_VERSION = 3
_HEADER_BYTES = 325
# A header's signers answer for this many headers before it.
MAX_LOOKBACK = 256
# A certified header without a voucher.
_PLAIN_CERTIFIED_BYTES = 390
# The byte after a header, which is 0 for a final certificate with no voucher.
_VOUCHED, _EARLY = 1, 2
# Added to that byte if the certificate is of ML-DSA-65.
_ML_DSA = 0x30
# That many empty transactions fill a batch.
_MAX_SLOTS = 133_152
# How far log time may be ahead of a verifier's clock.
_MAX_CLOCK_ERROR_MS = 300_000


class CertificateKind(StrEnum):
    """With at most f faulty members, both kinds fix a position for ever."""

    EARLY = "early"
    """Comes sooner. If it is false, naming the culprits may take one batch of the rival chain."""
    FINAL = "final"
    """Names the culprits together with any final certificate that conflicts with it."""


@dataclass(frozen=True, slots=True)
class Header:
    """What members sign of a batch."""

    network: bytes = field(repr=False)
    epoch: int = field(repr=False)
    view: int
    height: int
    log_time_ms: int
    first: Position
    count: int
    forced: int
    first_index: int
    parent: bytes = field(repr=False)
    entries_root: bytes = field(repr=False)
    signatures: bytes = field(repr=False)
    history_root: bytes = field(repr=False)
    inbox: bytes = field(repr=False)
    checkpoint: bytes = field(repr=False)
    opened_by: bytes = field(repr=False)
    next: bytes = field(repr=False)
    digest: bytes = field(repr=False)
    encoded: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.at
        reader.version(2)
        return cls(
            network=reader.take(8),
            epoch=reader.u64(),
            view=reader.u64(),
            height=reader.u64(),
            log_time_ms=reader.u64(),
            first=reader.position(),
            count=reader.u32(),
            forced=reader.u32(),
            first_index=reader.u64(),
            parent=reader.digest(),
            entries_root=reader.digest(),
            signatures=reader.digest(),
            history_root=reader.digest(),
            inbox=reader.digest(),
            checkpoint=reader.digest(),
            opened_by=reader.digest(),
            next=reader.digest(),
            digest=tagged_hash(b"header", reader.since(start)),
            encoded=reader.since(start),
        )

    def position(self, entry: int) -> Position:
        return Position(self.first.round, self.first.offset + entry)

    @property
    def end(self) -> Position:
        return self.position(self.count)

    @property
    def end_index(self) -> int:
        return min(self.first_index + self.count, U64_MAX)

    @property
    def closes_epoch(self) -> bool:
        """Whether it is its epoch's last header."""
        return self.next != ZERO

    def _epoch_of_child(self) -> tuple[int, bytes]:
        """The `epoch` and `opened_by` of the header after this one."""
        return (self.epoch + 1, self.digest) if self.closes_epoch else (self.epoch, self.opened_by)

    def check_checkpoint_size(self, checkpoint: bytes) -> None:
        limit = _MAX_CLOSING_CHECKPOINT_BYTES if self.closes_epoch else _MAX_CHECKPOINT_BYTES
        if self.closes_epoch and int.from_bytes(checkpoint[-4:]) > MAX_BLS_SUCCESSOR_BYTES:
            limit = _MAX_LONG_CHECKPOINT_BYTES
        require(len(checkpoint) <= limit, "malformed", "the checkpoint is too long")

    @property
    def date(self) -> Date:
        return Date(self.first.round, self.height, self.log_time_ms)

    def check(self, committee: Committee, *, is_settled: bool = False) -> None:
        """A settled one may be of an earlier epoch: the ledger stays, and no limit falls."""
        committee.require_network(self.network)
        if self.epoch > committee.epoch or (self.epoch < committee.epoch and not is_settled):
            why = f"the committee file is for epoch {committee.epoch}"
            if self.epoch > committee.epoch:
                why = f"the closing proofs from epoch {committee.epoch} on are needed"
            raise Invalid("wrong_epoch", f"it was made in epoch {self.epoch}, and {why}")
        require(
            self.height != 0
            and self.end.offset <= committee.parameters.max_segment_length
            and self.forced <= self.count
            and (self.forced == 0 or self.first.offset == 0)
            and self.count <= _MAX_SLOTS
            and _genesis(self.epoch, self.opened_by).may_lead_to(self),
            "malformed",
            "the header's numbers do not fit together",
        )

    def check_among(self, path: Path, heights: int, root: bytes) -> None:
        holds = proves(path, header_leaf(self.digest), self.height - 1, heights, root)
        require(holds, "mismatch", "the header is not in that history")

    def follows(self, last: "Header") -> bool:
        """Whether this header comes straight after `last`, with nothing missing between."""
        goes_on = self.first == last.end and self.inbox == last.inbox and self.forced == 0
        opens_next = self.first == Position(min(last.first.round + 1, U64_MAX), 0)
        return (
            self.height == last.height + 1
            and self.parent == last.digest
            and (self.epoch, self.opened_by) == last._epoch_of_child()
            and self.view >= last.view
            and self.log_time_ms > last.log_time_ms
            and self.first_index == last.end_index
            and (goes_on or opens_next)
        )

    def may_lead_to(self, later: "Header") -> bool:
        """Whether one chain can hold both this header and the higher one, `later`."""
        steps = later.height - self.height
        if steps <= 1:
            return later.follows(self)
        epoch, opened_by = self._epoch_of_child()
        if not 0 <= later.epoch - epoch < steps:
            return False
        if later.epoch == epoch and later.opened_by != opened_by:
            return False
        rounds = later.first.round - self.first.round
        slots = later.first_index - self.end_index
        if later.log_time_ms - self.log_time_ms < steps or not 0 <= rounds <= steps:
            return False
        if later.view < self.view or not 0 <= slots <= (steps - 1) * _MAX_SLOTS:
            return False
        if rounds > 0:
            return later.first.offset <= min(slots, (steps - rounds) * _MAX_SLOTS)
        same_segment = later.inbox == self.inbox and later.forced == 0
        return same_segment and later.first.offset - self.end.offset == slots

    def check_lifetime(self, committee: Committee, id: bytes, entry: int) -> None:
        """Requires that the transaction could get this slot at this log time."""
        left_ms = int.from_bytes(id[:8]) - self.log_time_ms
        if left_ms > committee.parameters.max_lifetime_ms or (left_ms < 0 and entry >= self.forced):
            raise Invalid("outside_lifetime", "it cannot be sequenced at that log time")


@lru_cache(16)
def _genesis(epoch: int, opened_by: bytes) -> Header:
    """What stands before height 1. A committee file does not say how its epoch was opened."""
    zero = Header(bytes(8), epoch, 0, 0, 0, Position(0, 0), 0, 0, 0, *[ZERO] * 10)
    return replace(zero, opened_by=opened_by)


class Voucher(NamedTuple):
    later: Header
    path: Path


@dataclass(frozen=True, slots=True)
class ConfirmedHeader:
    """A header, and a quorum's signature of either kind."""

    header: Header
    kind: CertificateKind
    voucher: Voucher | None = field(repr=False)
    signers: tuple[int, ...]
    signature: bytes = field(repr=False)
    encoded: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> "ConfirmedHeader":
        # The pre-confirmations of one batch share their header, so it is decoded once.
        plain = reader.peek(_PLAIN_CERTIFIED_BYTES)
        if len(plain) == _PLAIN_CERTIFIED_BYTES and plain[_HEADER_BYTES] in (0, _EARLY):
            return _decode_plain(reader.take(len(plain)))
        return _read_confirmed(reader)

    def as_final(self) -> "CertifiedHeader":
        if not isinstance(self, CertifiedHeader):
            raise Invalid("not_final", "the certificate is early, and a final one is needed")
        return self

    def verify(self, committee: Committee) -> None:
        self.header.check(committee)
        signed = self.header
        if self.voucher:
            signed = self.voucher.later
            require(signed.epoch == self.header.epoch, "malformed", "no voucher crosses an epoch")
            signed.check(committee)
            self.header.check_among(self.voucher.path, signed.height - 1, signed.history_root)
            require(self.header.may_lead_to(signed), "malformed", "the voucher cannot come later")
            is_near = signed.height - self.header.height <= MAX_LOOKBACK
            require(is_near, "malformed", "the voucher is too far above its header")
        require(len(self.signers) >= committee.quorum, "too_few_signers", "no quorum signed")
        require(self.signers[-1] < len(committee.members), "bad_signature", "no such member")
        is_early = self.kind == CertificateKind.EARLY
        message = tagged_hash(b"early", signed.digest) if is_early else signed.digest
        is_signed = _is_signed_voucher if self.voucher else _is_signed
        holds = is_signed(_Same(committee), self.signers, message, self.signature)
        require(holds, "bad_signature", "the committee's signature is wrong")

    def check_clock(self, now_ms: int | None = None) -> None:
        """A false header is certain to be exposed only once the settled log reaches its time."""
        signed = self.voucher.later if self.voucher else self.header
        ahead_ms = signed.log_time_ms - (time.time_ns() // 1_000_000 if now_ms is None else now_ms)
        message = "its log time is over five minutes ahead of this machine's clock"
        require(ahead_ms <= _MAX_CLOCK_ERROR_MS, "future_time", message)


@dataclass(frozen=True, slots=True)
class _Same:
    """A committee as a key that is quick to hash."""

    committee: Committee = field(hash=False)


def _is_signed(by: _Same, signers: tuple[int, ...], message: bytes, signature: bytes) -> bool:
    """The keys alone decide the scheme. A signature of the other has the wrong length."""
    keys = [by.committee.members[signer].certifying_key for signer in signers]
    if points := [key for key in keys if not isinstance(key, bytes)]:
        return len(signature) == 48 and bls(
            sum(points, G2Point.identity()), SIG, message, signature
        )
    size, signed = ML_DSA_SIGNATURE_BYTES, tagged(b"share", message)
    return len(signature) == size * len(keys) and all(
        isinstance(key, bytes) and ml_dsa(key, signed, signature[at * size : (at + 1) * size])
        for at, key in enumerate(keys)
    )


# The batches of a page share a few vouchers.
_is_signed_voucher = lru_cache(16)(_is_signed)


@dataclass(frozen=True, slots=True)
class CertifiedHeader(ConfirmedHeader):
    """A header with a final certificate, on it or on a later header that vouches for it."""

    @classmethod
    def read(cls, reader: Reader) -> "CertifiedHeader":
        return ConfirmedHeader.read(reader).as_final()


def _read_confirmed(reader: Reader) -> ConfirmedHeader:
    start = reader.at
    header, kind = Header.read(reader), reader.u8()
    is_ml_dsa = kind >= _ML_DSA
    kind -= _ML_DSA * is_ml_dsa
    require(kind <= _EARLY, "version", "this package knows no such kind of certificate")
    voucher = Voucher(Header.read(reader), reader.path()) if kind == _VOUCHED else None
    bits = int.from_bytes(reader.take(16))
    signers = tuple(member for member in range(bits.bit_length()) if bits >> member & 1)
    fits = not is_ml_dsa or len(signers) <= MAX_ML_DSA_MEMBERS
    require(fits, "malformed", "a certificate of ml-dsa-65 has at most 50 signers")
    signature = reader.take(ML_DSA_SIGNATURE_BYTES * len(signers) if is_ml_dsa else 48)
    rest = (voucher, signers, signature, reader.since(start))
    if kind == _EARLY:
        return ConfirmedHeader(header, CertificateKind.EARLY, *rest)
    return CertifiedHeader(header, CertificateKind.FINAL, *rest)


@lru_cache(256)
def _decode_plain(data: bytes) -> ConfirmedHeader:
    return _read_confirmed(Reader(data))


@dataclass(frozen=True, slots=True)
class Preconfirmation:
    """The committee's promise that transaction `id` settles at `position`."""

    certified: ConfirmedHeader
    slot: EntryProof
    transaction: Transaction | None

    @classmethod
    def read(cls, reader: Reader) -> Self:
        reader.file(b"LKPC", 2)
        certified, slot = ConfirmedHeader.read(reader), EntryProof.read(reader)
        return cls(certified, slot, Transaction.read(reader) if reader.flag() else None)

    @property
    def encoded(self) -> bytes:
        """The `.lkpc` file."""
        transaction = encode_optional(self.transaction.encoded if self.transaction else None)
        return encode_file(b"LKPC", 2, self.certified.encoded, self.slot.encode(), transaction)

    @property
    def id(self) -> bytes:
        return self.slot.id

    @property
    def position(self) -> Position:
        return self.certified.header.position(self.slot.entry)

    @property
    def kind(self) -> CertificateKind:
        return self.certified.kind

    def __repr__(self) -> str:
        return f"Preconfirmation(id={self.id.hex()}, position={self.position})"


@dataclass(frozen=True, slots=True)
class Batch:
    """One step of the log."""

    certified: CertifiedHeader
    entries: tuple[tuple[Position, Transaction], ...] = field(repr=False)
    """Its transactions in order. Void slots are left out."""
    checkpoint: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        require(reader.left() <= MAX_BATCH_BYTES, "malformed", "the batch is over 16 MiB")
        certified = CertifiedHeader.read(reader)
        # A body of version 2 has no version, and begins with the top byte of a small length.
        has_parts = reader.peek(1) != b"\0"
        if has_parts:
            reader.version(_BATCH_VERSION)
        header, checkpoint = certified.header, reader.take(reader.u32())
        header.check_checkpoint_size(checkpoint)
        voids = [reader.u32() for _ in range(reader.u32())]
        in_order = all(a < b for a, b in pairwise([*voids, header.forced]))
        require(in_order, "malformed", "void slots must rise, and be forced ones")
        parts = read_parts(reader, header.count - header.forced) if has_parts else None
        slots = [Transaction.read(reader) for _ in range(header.count)]

        void = set(voids)
        leaves = [(void_leaf if k in void else entry_leaf)(tx.id) for k, tx in enumerate(slots)]
        require(
            header.entries_root == root(leaves)
            and header.signatures == hash_signatures(slots, header.forced, parts)
            and header.checkpoint == tagged_hash(b"checkpoint", checkpoint),
            "mismatch",
            "the batch is not what its header commits to",
        )
        entries = ((header.position(k), tx) for k, tx in enumerate(slots) if k not in void)
        return cls(certified, tuple(entries), checkpoint)

    @property
    def header(self) -> Header:
        return self.certified.header
