"""Transactions: docs/spec/formats.md, section 4."""

import secrets
import struct
import time
from dataclasses import dataclass, field
from typing import Self

import ed25519_zebra

from ._committee import Committee
from ._crypto import require_ed25519, tagged, tagged_hash
from ._encoding import VERSION, Reader, decode
from ._errors import require

# version, ledger_only, network, expiry_ms, sender, salt, and the payload's length
_FRONT = struct.Struct(">B?8sQ32sQI")
_DEFAULT_LIFETIME_MS = 60_000


@dataclass(frozen=True, slots=True)
class Transaction:
    """A signed transaction. Save `encoded` before sending, to send the same bytes after a crash."""

    id: bytes
    ledger_only: bool
    network: bytes
    expiry_ms: int
    sender: bytes
    salt: int
    payload: bytes
    encoded: bytes = field(repr=False)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Does not check the signature: `Verifier.transaction` does."""
        return decode(data, cls.read)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        require(reader.left() >= _FRONT.size, "malformed", "the input ends early")
        start = reader.at
        reader.version()
        ledger_only, network, expiry_ms = reader.flag(), reader.take(8), reader.u64()
        sender, salt, payload = reader.take(32), reader.u64(), reader.take(reader.u32())
        id = expiry_ms.to_bytes(8) + tagged_hash(b"id", reader.since(start))
        reader.take(64)
        return cls(id, ledger_only, network, expiry_ms, sender, salt, payload, reader.since(start))

    @property
    def signature(self) -> bytes:
        return self.encoded[-64:]

    def verify(self, committee: Committee) -> None:
        committee.require_network(self.network)
        _require_fit(committee, self.payload)
        require_ed25519(self.sender, tagged(b"tx", self.id[8:]), self.signature, "sender")


class SenderKey:
    """An Ed25519 key that signs transactions. Keep `seed` secret."""

    def __init__(self, seed: bytes) -> None:
        if len(seed) != 32:
            raise ValueError("a seed has 32 bytes")
        self.seed = seed
        self.public: bytes = ed25519_zebra.ed_from_seed(seed)[1]

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_bytes(32))

    def sign(
        self,
        committee: Committee,
        payload: bytes,
        *,
        ledger_only: bool = False,
        expiry_ms: int | None = None,
        salt: int | None = None,
    ) -> Transaction:
        """Makes a new transaction, by default with a random salt and a minute to live.

        Signing a payload twice makes two transactions. To retry, send the first one again.
        """
        _require_fit(committee, payload)
        if expiry_ms is None:
            # Half the limit leaves room for a clock that is ahead of the members'.
            lifetime_ms = min(_DEFAULT_LIFETIME_MS, committee.parameters.max_lifetime_ms // 2)
            expiry_ms = time.time_ns() // 1_000_000 + lifetime_ms
        salt = secrets.randbits(64) if salt is None else salt
        fields = (ledger_only, committee.network, expiry_ms, self.public, salt)
        body = _FRONT.pack(VERSION, *fields, len(payload)) + payload
        hash_ = tagged_hash(b"id", body)
        signature = ed25519_zebra.ed_sign(self.seed, tagged(b"tx", hash_))
        return Transaction(expiry_ms.to_bytes(8) + hash_, *fields, payload, body + signature)


def _require_fit(committee: Committee, payload: bytes) -> None:
    fits = len(payload) <= committee.parameters.max_payload_bytes
    require(fits, "oversized", "the payload is over the network's max_payload_bytes")
