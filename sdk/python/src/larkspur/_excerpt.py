"""Some entries of a batch, with one Merkle proof for them all: docs/spec/excerpts.md."""

from dataclasses import dataclass, field
from itertools import pairwise
from typing import Self

from ._chain import CertifiedHeader, Header, Preconfirmation
from ._committee import Committee
from ._crypto import EntryProof, entry_leaf, node
from ._encoding import Path, Position, Reader
from ._errors import require
from ._transaction import Transaction


@dataclass(frozen=True, slots=True)
class Excerpt:
    """Nothing shows that it has all the entries that were asked for."""

    certified: CertifiedHeader
    entries: tuple[tuple[Position, Transaction], ...] = field(repr=False)
    preconfirmations: tuple[Preconfirmation, ...] = field(repr=False)
    """One for each entry."""

    @classmethod
    def read(cls, reader: Reader) -> Self:
        certified = CertifiedHeader.read(reader)
        header = certified.header
        slots = [(reader.u32(), Transaction.read(reader)) for _ in range(reader.u32())]
        in_order = all(a < b for a, b in pairwise([*(entry for entry, _ in slots), header.count]))
        require(in_order, "malformed", "the entries are out of order, or beyond the batch")
        paths = _read_paths(reader, header, {entry: entry_leaf(tx.id) for entry, tx in slots})
        proofs = (
            Preconfirmation(certified, EntryProof(tx.id, entry, path), tx)
            for (entry, tx), path in zip(slots, paths, strict=True)
        )
        entries = ((header.position(entry), tx) for entry, tx in slots)
        return cls(certified, tuple(entries), tuple(proofs))

    def verify_entries(self, committee: Committee) -> None:
        for position, transaction in self.entries:
            entry = position.offset - self.header.first.offset
            transaction.verify(committee)
            self.header.check_lifetime(committee, transaction.id, entry)
            transaction.check_slot(forced=entry < self.header.forced)

    @property
    def header(self) -> Header:
        return self.certified.header


def _read_paths(reader: Reader, header: Header, leaves: dict[int, bytes]) -> list[Path]:
    """Climbs to the root a level at a time. Each level maps an index to its hash."""
    levels, level, count = [], dict(leaves), header.count
    while count > 1:
        for index in list(level):
            if index ^ 1 < count and index ^ 1 not in level:
                level[index ^ 1] = reader.digest()
        levels.append(level)
        lefts = sorted(index for index in level if index % 2 == 0)
        level = {i // 2: node(level[i], level[i + 1]) if i + 1 < count else level[i] for i in lefts}
        count = (count + 1) // 2
    is_proved = not leaves or level[0] == header.entries_root
    require(is_proved, "mismatch", "the entries are not in those slots")
    return [
        tuple(known[at] for up, known in enumerate(levels) if (at := entry >> up ^ 1) in known)
        for entry in leaves
    ]
