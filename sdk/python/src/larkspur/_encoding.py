"""The canonical encoding: docs/spec/formats.md, section 1."""

import struct
from collections.abc import Callable
from typing import NamedTuple, Self, TypeVar

from ._errors import Invalid, require

T = TypeVar("T")
Path = tuple[bytes, ...]

VERSION = 1
ZERO = bytes(32)
U64_MAX = 2**64 - 1

# By the number of siblings.
_PATHS = [struct.Struct("32s" * count) for count in range(256)]


class Position(NamedTuple):
    """A place in the log, written `1042:17`. Positions sort in the log's order."""

    round: int
    offset: int

    @classmethod
    def parse(cls, text: str) -> Self:
        round_, _, offset = text.replace(".", ":").partition(":")
        return cls(int(round_), int(offset))

    def __str__(self) -> str:
        return f"{self.round}:{self.offset}"

    def encode(self) -> bytes:
        return self.round.to_bytes(8) + self.offset.to_bytes(4)


class Reader:
    """Takes fields from the front of untrusted bytes."""

    __slots__ = ("_data", "at")

    def __init__(self, data: bytes) -> None:
        self._data = data
        self.at = 0

    def left(self) -> int:
        return len(self._data) - self.at

    def since(self, start: int) -> bytes:
        return self._data[start : self.at]

    def peek(self, length: int) -> bytes:
        return self._data[self.at : self.at + length]

    def take(self, length: int) -> bytes:
        start, self.at = self.at, self.at + length
        if self.at > len(self._data):
            raise Invalid("malformed", "the input ends early")
        return self._data[start : self.at]

    def u8(self) -> int:
        return self.take(1)[0]

    def u32(self) -> int:
        return int.from_bytes(self.take(4))

    def u64(self) -> int:
        return int.from_bytes(self.take(8))

    def flag(self) -> bool:
        byte = self.u8()
        require(byte <= 1, "malformed", "a flag is neither 0 nor 1")
        return byte == 1

    def digest(self) -> bytes:
        return self.take(32)

    def id(self) -> bytes:
        return self.take(40)

    def position(self) -> Position:
        return Position(self.u64(), self.u32())

    def path(self) -> Path:
        siblings = _PATHS[self.u8()]
        return siblings.unpack(self.take(siblings.size))

    def version(self, expected: int = VERSION) -> None:
        require(self.u8() == expected, "version", f"this package reads only version {expected}")

    def file(self, letters: bytes, version: int = VERSION) -> None:
        if self.take(4) != letters:
            raise Invalid("malformed", f"it does not begin {letters.decode()}")
        self.version(version)


def decode(data: bytes, read: Callable[[Reader], T]) -> T:
    """Reads one value, which must be all of `data`."""
    # Unlike `bytes`, this refuses a number, and does not take it for a length.
    reader = Reader(b"" + data)
    value = read(reader)
    require(reader.left() == 0, "malformed", "bytes are left over")
    return value


def encode_file(letters: bytes, version: int, *fields: bytes) -> bytes:
    return letters + bytes([version]) + b"".join(fields)


def encode_optional(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


def decode_path(data: bytes) -> Path:
    """Is `decode(data, Reader.path)`, faster."""
    if not data or len(data) != 1 + 32 * data[0]:
        raise Invalid("malformed", "a path has the wrong length")
    return _PATHS[data[0]].unpack_from(data, 1)


def encode_path(path: Path) -> bytes:
    return bytes([len(path)]) + b"".join(path)
