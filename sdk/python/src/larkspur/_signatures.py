"""The hash of a batch's or a round's signatures: docs/spec/formats.md, section 8."""

from collections.abc import Iterator
from typing import NamedTuple, Self

from ._crypto import tagged_hash
from ._encoding import ZERO, Reader
from ._errors import require
from ._transaction import Transaction

_MAX_PARTS, _MAX_PART_COUNT = 16_384, 1024


class Part(NamedTuple):
    """Which transactions of one bundle have slots, and the signatures of the others."""

    size: int
    kept: bytes
    dropped: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        size = reader.u32()
        require(size <= _MAX_PART_COUNT, "malformed", "a part has too many transactions")
        kept = reader.take((size + 7) // 8)
        bits, beyond = divmod(int.from_bytes(kept), 1 << (-size % 8))
        require(bits > 0 and beyond == 0, "malformed", "a part keeps nothing, or more than it has")
        return cls(size, kept, reader.take(64 * (size - bits.bit_count())))

    def commitment(self, slots: Iterator[Transaction]) -> bytes:
        """What the header covers of this part. It takes the kept signatures from `slots`."""
        dropped = Reader(self.dropped)
        signatures = b"".join(
            next(slots).signature if self.kept[k // 8] & (0x80 >> k % 8) else dropped.take(64)
            for k in range(self.size)
        )
        return self.size.to_bytes(4) + self.kept + tagged_hash(b"bundle-signatures", signatures)


def read_parts(reader: Reader, slots: int) -> list[Part]:
    count = reader.u32()
    require(count <= _MAX_PARTS, "malformed", "the batch has too many parts")
    parts = [Part.read(reader) for _ in range(count)]
    kept = sum(int.from_bytes(part.kept).bit_count() for part in parts)
    require(kept == slots, "malformed", "the parts do not account for the batch's slots")
    return parts


def hash_signatures(
    slots: list[Transaction], forced: int, parts: list[Part] | None = None
) -> bytes:
    running = ZERO
    for tx in slots[:forced]:
        running = tagged_hash(b"forced-signature", running + tx.signature)
    others = iter(slots[forced:])
    if parts is None:
        return tagged_hash(b"signatures", running + b"".join(tx.signature for tx in others))
    return tagged_hash(b"signatures/v3", running + b"".join(it.commitment(others) for it in parts))
