"""A payment as one value, from which every copy of a program derives the same transactions.

docs/spec/wallet.md has the rules.
"""

import re
import struct
from dataclasses import KW_ONLY, dataclass
from typing import Self, TypedDict, Unpack
from uuid import UUID

from ._crypto import tagged_hash
from ._encoding import VERSION, Reader, decode, encode_file
from ._errors import Invalid, require
from ._transaction import LEDGER_ONLY, Draft

# network, sender, ledger_only, deadline_ms, step_ms and tries
_FRONT = struct.Struct(">8s32s?QII")
_UUID_V7 = re.compile(r"[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}")
_ULID_DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
# From an id's time to its order's deadline. It leaves a minute of the usual limit for a fast clock.
_ID_LIFETIME_MS = 240_000
_RESPELT_ID = (
    "an order's payload has its id in another case than its name, so a retry could pay again. Use "
    "the name, unless this payload may have been paid: see docs/integrate/paying.md"
)


class _Schedule(TypedDict, total=False):
    tries: int
    step_ms: int
    ledger_only: bool


@dataclass(frozen=True, slots=True)
class Order:
    """A payment (O1). Save `encoded` with the debt, and pay that at every retry.

    With any other field than `tries` changed, it is another payment. So never take `deadline_ms`
    from the clock at the moment of paying.
    """

    network: bytes
    sender: bytes
    name: str
    """Tells it from the sender's other orders, in 1 to 100 bytes."""
    deadline_ms: int
    """When its first attempt expires, in Unix milliseconds."""
    payload: bytes
    _: KW_ONLY
    tries: int = 1
    step_ms: int = 3_600_000
    """From one attempt's expiry to the next's. It must exceed the time to prove one dead."""
    ledger_only: bool = False
    """Whether only the ledger may take it, so that its attempts are proved dead with no member."""

    def __post_init__(self) -> None:
        # A copy, as the caller may reuse its buffer.
        if isinstance(self.payload, bytearray | memoryview):
            object.__setattr__(self, "payload", bytes(self.payload))
        _check("network", self.network, bytes, 8, 8, "committee.network")
        _check("sender", self.sender, bytes, 32, 32, "a public key of 32 bytes")
        _check("name", self.name, str, 1, 100, "a str of 1 to 100 bytes")
        _check("deadline_ms", self.deadline_ms, int, 10**12, 10**14 - 1, "Unix ms, as an int")
        _check("payload", self.payload, bytes, 0, 131_072, "at most 131,072 bytes")
        _check("tries", self.tries, int, 1, 1000, "an int from 1 to 1,000")
        _check("step_ms", self.step_ms, int, 1, 2**32 - 1, "an int from 1 to 2**32 - 1")
        _check("ledger_only", self.ledger_only, bool, 0, 1, "a bool")

    @classmethod
    def from_id(
        cls,
        network: bytes,
        sender: bytes,
        id: str | UUID,
        payload: bytes,
        **schedule: Unpack[_Schedule],
    ) -> Self:
        """The order that a request's UUIDv7 or ULID names. Its deadline is 240 s after the id.

        The payload may have the id only as `name` does: a UUID in lower case, a ULID in upper case.
        """
        text = str(id) if isinstance(id, str | UUID) and str(id).isascii() else ""
        if _UUID_V7.fullmatch(name := text.lower()):
            time_ms = int(name[:8] + name[9:13], 16)
        elif len(name := text.upper()) == 26 and set(name) <= set(_ULID_DIGITS):
            time_ms = sum(_ULID_DIGITS.index(it) << 5 * n for n, it in enumerate(name[9::-1]))
        else:
            raise ValueError("an order's id must be a UUIDv7 or a ULID, which holds a time")
        order = cls(network, sender, name, time_ms + _ID_LIFETIME_MS, payload, **schedule)
        for usual in name.encode(), name.replace("-", "").encode():
            if any(it != usual for it in re.findall(usual, order.payload, re.IGNORECASE)):
                raise ValueError(_RESPELT_ID)
        return order

    @property
    def encoded(self) -> bytes:
        schedule = (self.ledger_only, self.deadline_ms, self.step_ms, self.tries)
        tails = (len(it).to_bytes(4) + it for it in (self.name.encode(), self.payload))
        front = _FRONT.pack(self.network, self.sender, *schedule)
        body = encode_file(b"LKOR", VERSION, front, *tails)
        return body + _checksum(body)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Raises `Invalid` if it is damaged, as it would then be another payment."""
        return decode(data, cls._read)

    @classmethod
    def _read(cls, reader: Reader) -> Self:
        reader.file(b"LKOR")
        network, sender, ledger_only = reader.take(8), reader.take(32), reader.flag()
        deadline_ms, step_ms, tries = reader.u64(), reader.u32(), reader.u32()
        name, payload = reader.take(reader.u32()), reader.take(reader.u32())
        require(_checksum(reader.since(0)) == reader.take(8), "malformed", "the order is damaged")
        try:
            fields = (network, sender, name.decode(), deadline_ms, payload)
            return cls(*fields, tries=tries, step_ms=step_ms, ledger_only=ledger_only)
        except ValueError as error:
            raise Invalid("malformed", str(error)) from None

    def attempt_id(self, number: int) -> bytes:
        """The id of an attempt, numbered from 0. Looking it up needs no key, and pays nothing."""
        return self._attempt(number).id

    def _attempt(self, number: int) -> Draft:
        """O2."""
        salt = tagged_hash(b"order", self.deadline_ms.to_bytes(8) + self.name.encode())[:8]
        flags = LEDGER_ONLY if self.ledger_only else 0
        expiry_ms = self.deadline_ms + number * self.step_ms
        fields = (flags, self.network, expiry_ms, self.sender, int.from_bytes(salt))
        return Draft(fields, b"", self.payload)


def _check(field: str, value: object, kind: type, least: int, most: int, what: str) -> None:
    """The bounds are on a number, or on a length in bytes."""
    if not isinstance(value, kind):
        raise TypeError(f"an order's {field} must be {what}, and not {type(value).__name__}")
    held = value.encode() if isinstance(value, str) else value
    size = len(held) if isinstance(held, bytes) else held
    if not (isinstance(size, int) and least <= size <= most):
        raise ValueError(f"an order's {field} must be {what}")


def _checksum(body: bytes) -> bytes:
    return tagged_hash(b"order-checksum", body)[:8]
