"""How a wallet knows its own transactions in the log (rule 8 of docs/spec/wallet.md)."""

from dataclasses import dataclass
from hashlib import sha256

from ._transaction import Transaction

# These are zero in every key's digest, so a search keeps only one in 4,096 of others' transactions.
_CHECK_BITS = 0xFFF


@dataclass(frozen=True)
class Salts:
    """A salt is its key's digest under a mask, which only the wallet can compute."""

    wallet_id: str

    def digest(self, key: str) -> int:
        return _hash(self.wallet_id + key) & ~_CHECK_BITS

    def salt(self, key: str, sender: bytes, expiry_ms: int) -> int:
        return self.digest(key) ^ self._mask(sender, expiry_ms)

    def digest_in(self, transaction: Transaction) -> int:
        """Its key's digest, if it is this wallet's."""
        return transaction.salt ^ self._mask(transaction.sender, transaction.expiry_ms)

    def may_have_made(self, transaction: Transaction) -> bool:
        return self.digest_in(transaction) & _CHECK_BITS == 0

    def _mask(self, sender: bytes, expiry_ms: int) -> int:
        """It depends on the sender, so that a stranger who copies a salt names no key."""
        return _hash(f"{sender.hex()} {expiry_ms} {self.wallet_id}")


def _hash(text: str) -> int:
    return int.from_bytes(sha256(text.encode()).digest()[:8])
