"""Transactions: docs/spec/formats.md, section 4."""

import os
import secrets
import struct
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any, Self, TypedDict, Unpack

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from ._committee import Committee
from ._crypto import require_ed25519, tagged, tagged_hash
from ._encoding import U64_MAX, VERSION, Reader, decode
from ._errors import Invalid, require

# version, flags, network, expiry_ms, sender, salt, and the payload's length
_FRONT = struct.Struct(">BB8sQ32sQI")
LEDGER_ONLY, _COMMITTEE_ONLY, _ORDERED = 1, 2, 6
ID_BYTES = 40
_DEFAULT_LIFETIME_MS = 60_000


@dataclass(frozen=True, slots=True)
class Transaction:
    """A signed transaction. Save `encoded` before sending, to send the same bytes after a crash."""

    id: bytes
    flags: int
    network: bytes
    expiry_ms: int
    sender: bytes
    salt: int
    payload: bytes
    encoded: bytes = field(repr=False)
    well_signed: bool = field(default=False, init=False, repr=False, compare=False)
    """Whether its signature is known to be good: this process made it, or has verified it."""

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Does not check the signature: `Verifier.transaction` does."""
        return decode(data, cls.read)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.at
        front = _FRONT.unpack(reader.take(_FRONT.size))
        version, flags, network, expiry_ms, sender, salt, length = front
        require(version == VERSION, "version", "this package reads only version 1")
        require(flags <= _COMMITTEE_ONLY or flags == _ORDERED, "malformed", "its flags are unknown")
        named = ID_BYTES if flags == _ORDERED else 0
        require(length >= named, "malformed", "it is too short for the id that it is to follow")
        reader.at = start
        encoded = reader.take(_FRONT.size + length + 64)
        id = expiry_ms.to_bytes(8) + tagged_hash(b"id", encoded[:-64])
        payload = encoded[_FRONT.size + named : -64]
        return cls(id, flags, network, expiry_ms, sender, salt, payload, encoded)

    def __reduce__(self) -> tuple[object, ...]:
        """Lets a signing process hand transactions over. A dataclass's own way is much slower."""
        fields = (self.id, self.flags, self.network, self.expiry_ms, self.sender, self.salt)
        make = _well_signed if self.well_signed else Transaction
        return make, (*fields, self.payload, self.encoded)

    @property
    def ledger_only(self) -> bool:
        """The committee never takes it, so its forced position is exact at once."""
        return self.flags == LEDGER_ONLY

    @property
    def committee_only(self) -> bool:
        """The ledger never forces it, so its expiry is a deadline in log time."""
        return bool(self.flags & _COMMITTEE_ONLY)

    @property
    def after(self) -> bytes | None:
        """If it is ordered, the id of the transaction that must have an earlier position."""
        is_ordered = self.flags == _ORDERED
        return self.encoded[_FRONT.size : _FRONT.size + ID_BYTES] if is_ordered else None

    def check_slot(self, *, forced: bool) -> None:
        """Requires that its flags allow it in a slot that is forced, or in one that is not."""
        barred = _COMMITTEE_ONLY if forced else LEDGER_ONLY
        require(not self.flags & barred, "malformed", "its flags do not allow it in that slot")

    @property
    def signature(self) -> bytes:
        return self.encoded[-64:]

    def verify(self, committee: Committee) -> None:
        committee.require_network(self.network)
        _require_fit(committee, len(self.encoded) - _FRONT.size - 64)
        self.verify_signed(committee)

    def verify_signed(self, committee: Committee) -> None:
        """Checks all but its size, which a later committee may allow."""
        committee.require_network(self.network)
        require_ed25519(self.sender, tagged(b"tx", self.id[8:]), self.signature, "sender")
        object.__setattr__(self, "well_signed", True)


class SignOptions(TypedDict, total=False):
    """How to sign a payload. By default it has a random salt, and a minute to live."""

    # Gains a forced position that is exact at once, and a proof of absence that needs no member;
    # there is no gain to measure. Off because the transaction then gets no pre-confirmation. Turn
    # it on for an exit that must work while the committee is silent (journal 080).
    ledger_only: bool
    # Makes the expiry a deadline: without it, a deposit that lived 1 s was executed 13.8 s late
    # with rounds of 15 s. Off because the transaction then cannot be forced past a committee that
    # censors it. Turn it on for quotes and whatever else is harmful when late (journal 149).
    committee_only: bool
    after: bytes | None
    """The id of a transaction that must get its position first.

    This one is then committee-only, and the other's expiry, rounded down to a second, is a deadline
    for it too.
    """
    expiry_ms: int | None
    salt: int | None


class Draft:
    """A transaction without its signature, which its id does not cover."""

    __slots__ = ("_body", "_fields", "_payload", "expiry_ms", "id")

    def __init__(self, fields: tuple[int, bytes, int, bytes, int], after: bytes, payload: bytes):
        """`fields` are the flags, the network, the expiry, the sender and the salt."""
        self._fields, self._payload, self.expiry_ms = fields, payload, fields[2]
        self._body = _FRONT.pack(VERSION, *fields, len(after) + len(payload)) + after + payload
        self.id = self.expiry_ms.to_bytes(8) + tagged_hash(b"id", self._body)

    @property
    def message(self) -> bytes:
        """What the sender signs."""
        return tagged(b"tx", self.id[8:])

    def signed(self, signature: bytes) -> Transaction:
        """The signature must be known to be good."""
        return _well_signed(self.id, *self._fields, self._payload, self._body + signature)


def draft(
    committee: Committee,
    sender: bytes,
    payload: bytes,
    *,
    ledger_only: bool = False,
    committee_only: bool = False,
    after: bytes | None = None,
    expiry_ms: int | None = None,
    salt: int | None = None,
) -> Draft:
    if ledger_only and (committee_only or after is not None):
        raise ValueError("a transaction cannot be both ledger-only and committee-only or ordered")
    if not isinstance(payload, bytes | bytearray | memoryview):
        raise TypeError(f"a payload must be bytes, and not {type(payload).__name__}")
    flags = LEDGER_ONLY if ledger_only else _COMMITTEE_ONLY if committee_only else 0
    if after is not None:
        if len(after) != ID_BYTES:
            raise ValueError("after must be a transaction's id, which has 40 bytes")
        flags = _ORDERED
    # A copy, unless it is `bytes`, as the caller may reuse its buffer.
    payload, after = bytes(payload), after or b""
    _require_fit(committee, len(after) + len(payload))
    if expiry_ms is None:
        expiry_ms = time.time_ns() // 1_000_000 + default_lifetime_ms(committee)
    salt = int.from_bytes(os.urandom(8)) if salt is None else salt
    if not (isinstance(expiry_ms, int) and isinstance(salt, int)):
        raise TypeError("expiry_ms and salt must each be an int")
    if not (0 <= expiry_ms <= U64_MAX and 0 <= salt <= U64_MAX):
        raise ValueError("expiry_ms and salt must each be from 0 to 2**64 - 1")
    return Draft((flags, committee.network, expiry_ms, sender, salt), after, payload)


class SenderKey:
    """An Ed25519 key that signs transactions. Keep `seed` secret."""

    def __init__(self, seed: bytes) -> None:
        if not isinstance(seed, bytes):
            raise TypeError(f"a seed must be bytes, and not {type(seed).__name__}")
        if len(seed) != 32:
            raise ValueError("a seed has 32 bytes")
        self.seed = seed
        # libsodium signs in half the time of the library that verifies, which it cannot replace.
        self.public, self._secret = crypto_sign_seed_keypair(seed)

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_bytes(32))

    def sign(
        self, committee: Committee, payload: bytes, **options: Unpack[SignOptions]
    ) -> Transaction:
        """Signing a payload twice makes two transactions. To retry, send the first one again."""
        return self._complete(draft(committee, self.public, payload, **options))

    def _complete(self, unsigned: Draft) -> Transaction:
        return unsigned.signed(crypto_sign(unsigned.message, self._secret)[:64])


class RemoteKey:
    """A sender's key in a KMS or an HSM.

    `sign` gets a message of 47 bytes, and must sign those very bytes with Ed25519. Its signatures
    are verified, and its errors are passed on. It need not be deterministic, as no id covers a
    signature.
    """

    def __init__(self, public: bytes, sign: Callable[[bytes], Awaitable[bytes]]) -> None:
        if not (isinstance(public, bytes) and len(public) == 32 and callable(sign)):
            raise TypeError("a RemoteKey needs the 32 raw bytes of its public key, and a function")
        self.public, self._sign = public, sign

    async def sign(
        self, committee: Committee, payload: bytes, **options: Unpack[SignOptions]
    ) -> Transaction:
        """As `SenderKey.sign`."""
        return await self._complete(draft(committee, self.public, payload, **options))

    async def _complete(self, unsigned: Draft) -> Transaction:
        signature = bytes(memoryview(await self._sign(unsigned.message)))
        if len(signature) != 64:
            raise Invalid("bad_signature", "the remote key's signature does not have 64 bytes")
        require_ed25519(self.public, unsigned.message, signature, "remote key")
        return unsigned.signed(signature)


def default_lifetime_ms(committee: Committee) -> int:
    """Half the limit leaves room for a clock that is ahead of the members'."""
    return min(_DEFAULT_LIFETIME_MS, committee.parameters.max_lifetime_ms // 2)


def _well_signed(*fields: Any) -> Transaction:
    transaction = Transaction(*fields)
    object.__setattr__(transaction, "well_signed", True)
    return transaction


def _require_fit(committee: Committee, payload_bytes: int) -> None:
    fits = payload_bytes <= committee.parameters.max_payload_bytes
    require(fits, "oversized", "the payload is over the network's max_payload_bytes")
