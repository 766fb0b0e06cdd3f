"""From the committee file that was pinned to the newest committee: docs/spec/epochs.md."""

import threading
from dataclasses import dataclass, field
from typing import Self

from ._chain import CertifiedHeader, Header
from ._committee import Committee
from ._crypto import tagged_hash
from ._encoding import Reader, encode_file
from ._errors import Invalid, require


@dataclass(frozen=True, slots=True)
class ClosingProof:
    """An epoch's last header, and its checkpoint, which ends with the next committee file."""

    certified: CertifiedHeader
    checkpoint: bytes = field(repr=False)

    @classmethod
    def decode_all(cls, data: bytes) -> list[Self]:
        """Reads a `.lkcp` file, and verifies nothing."""
        reader, proofs = Reader(bytes(data)), []
        while reader.left():
            reader.file(b"LKCP")
            proofs.append(cls(CertifiedHeader.read(reader), reader.take(reader.u32())))
        return proofs

    @property
    def header(self) -> Header:
        return self.certified.header

    @property
    def encoded(self) -> bytes:
        length = len(self.checkpoint).to_bytes(4)
        return encode_file(b"LKCP", 1, self.certified.encoded, length, self.checkpoint)

    def certified_file(self, committee: Committee) -> bytes:
        """Verifies all but the next committee file, which it returns."""
        is_direct = self.header.closes_epoch and not self.certified.voucher
        require(is_direct, "malformed", "a closing proof needs a closing header, and no voucher")
        self.certified.verify(committee)
        self.header.check_checkpoint_size(self.checkpoint)
        is_committed = tagged_hash(b"checkpoint", self.checkpoint) == self.header.checkpoint
        require(is_committed, "mismatch", "the checkpoint is not what its header commits to")
        end = len(self.checkpoint) - 4
        start = end - int.from_bytes(self.checkpoint[-4:])
        require(start >= 0, "malformed", "the checkpoint does not end with a committee file")
        return self.checkpoint[start:end]


class Committees:
    """All that a verifier trusts: the committee that it pinned, and the closing proofs after it.

    `closing_proofs` is a `.lkcp` file. Threads may share it.
    """

    def __init__(self, pinned: Committee, closing_proofs: bytes = b"") -> None:
        self.pinned = pinned
        self.rivals: tuple[ClosingProof, ClosingProof] | None = None
        """The two closing proofs of one epoch that stopped it, if any did."""
        # A committee is added before its closing proof, whose number is what readers go by.
        self._committees = [pinned]
        self._closings: list[ClosingProof] = []
        self._learning = threading.Lock()
        self.learn(closing_proofs)

    def copy(self) -> "Committees":
        """Knows all that this does, and learns apart from it."""
        copy = Committees(self.pinned)
        with self._learning:
            copy._committees, copy._closings = self._committees.copy(), self._closings.copy()
            copy.rivals = self.rivals
        return copy

    @property
    def newest(self) -> Committee:
        """The committee of the latest epoch that is known."""
        return self._committees[len(self._closings)]

    @property
    def all(self) -> list[Committee]:
        """The committee of each known epoch, from the pinned one."""
        return self._committees[: len(self._closings) + 1]

    @property
    def closing_proofs(self) -> bytes:
        """All that it has learnt, as a `.lkcp` file for an offline verifier."""
        return b"".join(proof.encoded for proof in self._closings)

    def closing_proof(self, epoch: int) -> bytes | None:
        """That of one epoch, if it is known."""
        closing = self.closing(epoch)
        return closing.encoded if closing else None

    def closing(self, epoch: int) -> ClosingProof | None:
        """The same, decoded."""
        index = epoch - self.pinned.epoch
        return self._closings[index] if 0 <= index < len(self._closings) else None

    def nearest(self, epoch: int) -> Committee:
        """The committee of `epoch`. If that is not known, the pinned or the newest one."""
        return self._committees[self._index(epoch)]

    def of(self, header: Header) -> Committee:
        """The committee whose certificate `header` needs, if it can lie inside its epoch."""
        index = self._check_start(header)
        if index < len(self._closings):
            closing = self._closings[index].header
            _require_inside(header == closing or header.may_lead_to(closing))
        return self._committees[index]

    def learn(self, closing_proofs: bytes) -> None:
        """Verifies each closing proof of a `.lkcp` file, and keeps it. Raises `Invalid`.

        A second closing header for one epoch is `rival_closing`, as is every certificate after it.
        """
        for proof in ClosingProof.decode_all(closing_proofs):
            with self._learning:
                self._learn(proof)

    def _learn(self, proof: ClosingProof) -> None:
        header = proof.header
        self._check_running()
        if header.network == self.pinned.network and header.epoch < self.pinned.epoch:
            return
        index = self._check_start(header)
        committee = self._committees[index]
        known = self._closings[index] if index < len(self._closings) else None
        if known == proof:
            return
        file = proof.certified_file(committee)
        if known and known.header == header:
            return
        successor = committee.successor(file).after(committee, header.date)
        require(successor.fingerprint == header.next, "mismatch", "it names another committee")
        if known:
            self.rivals = (known, proof)
        self._check_running()
        self._committees.append(successor)
        self._closings.append(proof)

    def _check_start(self, header: Header) -> int:
        """Checks `header` by itself, and against the closing header before it."""
        self._check_running()
        index = self._index(header.epoch)
        header.check(self._committees[index])
        _require_inside(index == 0 or self._closings[index - 1].header.may_lead_to(header))
        return index

    def _check_running(self) -> None:
        if self.rivals:
            epoch = self.rivals[0].header.epoch
            raise Invalid("rival_closing", f"epoch {epoch} has two closing proofs")

    def _index(self, epoch: int) -> int:
        return max(0, min(epoch - self.pinned.epoch, len(self._closings)))


def _require_inside(holds: bool) -> None:
    require(holds, "outside_epoch", "it is not in its epoch's log, as the closing proofs show")
