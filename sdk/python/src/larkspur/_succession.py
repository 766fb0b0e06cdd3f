"""The ledger's keys, and how each appoints the next: docs/spec/keys.md."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import dropwhile
from typing import NamedTuple, Self

import ed25519_zebra

from ._crypto import ML_DSA_KEY_BYTES, ML_DSA_SIGNATURE_BYTES, ml_dsa, tagged, tagged_hash
from ._encoding import Reader
from ._errors import require

SCHEME_CODES = {"contract": 0, "ed25519": 1, "bls": 2, "ml-dsa-65": 3}
LEDGER_SCHEMES = {32: "ed25519", ML_DSA_KEY_BYTES: "ml-dsa-65"}
"""By the length of the key."""

_KEY_BYTES = {SCHEME_CODES[scheme]: length for length, scheme in LEDGER_SCHEMES.items()}
_LONG_MARK = b"\xff" * 64
_MAX_CARRIED_BYTES = 16 << 10


def may_become(old: str, new: str) -> bool:
    """Nothing moves back to a curve."""
    return new in (old, "ml-dsa-65")


def _holds(key: bytes, message: bytes, signature: bytes) -> bool:
    """The key alone decides the scheme, so a signature of another never verifies."""
    if LEDGER_SCHEMES[len(key)] == "ed25519":
        return len(signature) == 64 and bool(ed25519_zebra.ed_verify(signature, message, key))
    return ml_dsa(key, message, signature)


def _named(key: bytes) -> bytes:
    scheme = LEDGER_SCHEMES[len(key)]
    name = key if scheme == "ed25519" else tagged_hash(b"ledger-key", key)
    return bytes([SCHEME_CODES[scheme]]) + name


@dataclass(frozen=True, slots=True)
class Succession:
    """The claim that one key of the ledger has handed over to the key of this `number`."""

    number: int
    key: bytes = field(repr=False)
    appointment: bytes = field(repr=False)
    acceptance: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        number, code = reader.u32(), reader.u8()
        require(code in _KEY_BYTES, "malformed", "the ledger's key has an unknown scheme")
        key = reader.take(_KEY_BYTES[code])
        return cls(number, key, reader.take(reader.u32()), reader.take(reader.u32()))

    def verify(self, network: bytes, old: bytes) -> None:
        message = network + self.number.to_bytes(4) + _named(old) + _named(self.key)
        require(
            may_become(LEDGER_SCHEMES[len(old)], LEDGER_SCHEMES[len(self.key)])
            and _holds(old, tagged(b"succession", message), self.appointment)
            and _holds(self.key, tagged(b"succession-acceptance", message), self.acceptance),
            "bad_signature",
            "a succession of the ledger's key does not verify",
        )


def last_number(successions: Sequence[Succession]) -> int:
    return successions[-1].number if successions else 0


def follow(network: bytes, number: int, key: bytes, successions: Sequence[Succession]) -> bytes:
    """Verifies the successions after the trusted key of this number, and returns the last key."""
    later = dropwhile(lambda it: it.number <= number, successions)
    for expected, succession in enumerate(later, number + 1):
        why = "the ledger's later key takes closing proofs, or a newer committee file"
        require(succession.number == expected, "unknown_ledger_key", why)
        succession.verify(network, key)
        key = succession.key
    return key


class Date(NamedTuple):
    """The latest round, height, time and expiry that a statement of the ledger speaks of."""

    round: int = 0
    height: int = 0
    time_ms: int = 0
    expiry_ms: int = 0

    def also(self, other: "Date") -> "Date":
        return Date(*map(max, self, other))


class TrustedKey(NamedTuple):
    """A key that a committee file has named."""

    number: int
    key: bytes
    last: Date | None = None
    """If it has been retired, the latest that it may speak of."""


class LedgerSignature(NamedTuple):
    """A short one has only `signature`."""

    signature: bytes
    carried: bytes | None = None
    successions: tuple[Succession, ...] = ()

    @classmethod
    def read(cls, reader: Reader) -> Self:
        if (short := reader.take(64)) != _LONG_MARK:
            return cls(short)
        carried, signature = reader.take(reader.u32()), reader.take(reader.u32())
        fits = len(carried) <= _MAX_CARRIED_BYTES and len(signature) <= ML_DSA_SIGNATURE_BYTES
        require(fits, "malformed", "the ledger's signature is too long")
        each, successions = Reader(carried), []
        while each.left():
            successions.append(Succession.read(each))
        return cls(signature, carried, tuple(successions))

    def claims_descent(self, number: int, key: bytes) -> bool:
        """Whether it claims to be by this key or one of its successors, and not by a rival."""
        keys = {it.key for it in self.successions if it.number == number}
        return last_number(self.successions) >= number and keys <= {key}

    def verify(
        self, network: bytes, known: Sequence[TrustedKey], message: bytes, date: Date
    ) -> None:
        """`known` has the oldest key first."""
        earlier = [it for it in known if self.claims_descent(it.number, it.key)]
        retired = "it is signed by a key that the ledger has retired"
        require(bool(earlier), "retired_key", retired)
        number, trusted, last = earlier[-1]
        key = follow(network, number, trusted, self.successions)
        if self.carried is not None:
            digest = tagged_hash(b"successions", self.carried)
            message = tagged(b"ledger-statement", digest + message)
        holds = _holds(key, message, self.signature)
        require(holds, "bad_signature", "the ledger's signature is wrong")
        require(last is None or last.also(date) == last, "retired_key", retired)


def take_signature(reader: Reader) -> bytes:
    """The encoding of the ledger's signature, of either form."""
    start = reader.at
    LedgerSignature.read(reader)
    return reader.since(start)


def is_long(signature: bytes) -> bool:
    return len(signature) > len(_LONG_MARK)
