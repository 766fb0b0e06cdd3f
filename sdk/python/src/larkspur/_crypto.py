"""Hashes, signatures and Merkle trees: docs/spec/formats.md, sections 2 and 5."""

from collections.abc import Sequence
from functools import cache, lru_cache
from hashlib import sha256
from typing import NamedTuple, Self, TypeVar

import ed25519_zebra
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.mldsa import MLDSA65PublicKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

from ._encoding import ZERO, Path, Reader, encode_path
from ._errors import Invalid, require

Point = TypeVar("Point", G1Point, G2Point)

SIG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POP = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

ML_DSA_KEY_BYTES, ML_DSA_SIGNATURE_BYTES = 1_952, 3_309

_TAG_VERSIONS = {b"committee": 2, b"header": 2, b"round": 2, b"signatures": 2}


@cache
def _tag(kind: bytes) -> bytes:
    name = b"larkspur/" + (kind if b"/" in kind else b"%b/v%d" % (kind, _TAG_VERSIONS.get(kind, 1)))
    return bytes([len(name)]) + name


def tagged(kind: bytes, message: bytes) -> bytes:
    return _tag(kind) + message


def tagged_hash(kind: bytes, message: bytes) -> bytes:
    return sha256(_tag(kind) + message).digest()


def require_ed25519(key: bytes, message: bytes, signature: bytes, whose: str) -> None:
    """Follows ZIP-215. OpenSSL and libsodium would reject signatures that members accept."""
    if not ed25519_zebra.ed_verify(signature, message, key):
        raise Invalid("bad_signature", f"the {whose}'s signature is wrong")


def ml_dsa(key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        MLDSA65PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


def bls_point(group: type[Point], encoded: bytes) -> Point | None:
    """The point, if its encoding is canonical and it is in the prime-order subgroup."""
    try:
        point = group.from_compressed_bytes(encoded)
    except ValueError:
        return None
    return point if point.to_compressed_bytes() == encoded else None


def bls(key: G2Point, dst: bytes, message: bytes, signature: bytes) -> bool:
    point = bls_point(G1Point, signature)
    if point is None or point == G1Point.identity() or key == G2Point.identity():
        return False
    return GT.pairing_check([point, G1Point.hash_to_curve(message, dst)], [-G2Point(), key])


def entry_leaf(id: bytes) -> bytes:
    return sha256(b"\0" + id).digest()


def node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right).digest()


def void_leaf(id: bytes) -> bytes:
    return sha256(b"\2" + id).digest()


def header_leaf(digest: bytes) -> bytes:
    return sha256(b"\3" + digest).digest()


def root(leaves: Sequence[bytes]) -> bytes:
    while len(leaves) > 1:
        leaves = _level_above(leaves)
    return leaves[0] if leaves else ZERO


def path_of(leaves: Sequence[bytes], index: int) -> Path:
    path: list[bytes] = []
    while len(leaves) > 1:
        if index ^ 1 < len(leaves):
            path.append(leaves[index ^ 1])
        leaves, index = _level_above(leaves), index // 2
    return tuple(path)


def _level_above(level: Sequence[bytes]) -> list[bytes]:
    odd_one = level[-1:] if len(level) % 2 else []
    return [*map(node, level[::2], level[1::2]), *odd_one]


def proves(path: Path, leaf: bytes, index: int, count: int, root: bytes) -> bool:
    if not 0 <= index < count:
        return False
    if index | 7 >= count or len(path) < 3:
        return _proves(path, leaf, index, count, root)
    # Eight neighbouring leaves share all of their paths but the first three siblings.
    first, second, third = path[:3]
    hash_ = sha256(b"\1" + first + leaf if index & 1 else b"\1" + leaf + first).digest()
    hash_ = sha256(b"\1" + second + hash_ if index & 2 else b"\1" + hash_ + second).digest()
    hash_ = sha256(b"\1" + third + hash_ if index & 4 else b"\1" + hash_ + third).digest()
    return _proves_cached(path[3:], hash_, index >> 3, (count + 7) >> 3, root)


def _proves(path: Path, leaf: bytes, index: int, count: int, root: bytes) -> bool:
    hash_, used = leaf, 0
    while count > 1:
        if index % 2 or index + 1 < count:
            if used == len(path):
                return False
            hash_ = node(path[used], hash_) if index % 2 else node(hash_, path[used])
            used += 1
        index, count = index // 2, (count + 1) // 2
    return used == len(path) and hash_ == root


_proves_cached = lru_cache(256)(_proves)


class EntryProof(NamedTuple):
    """That the transaction `id` is in slot `entry` of a batch or a round."""

    id: bytes
    entry: int
    path: Path

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.id(), reader.u32(), reader.path())

    def encode(self) -> bytes:
        return self.id + self.entry.to_bytes(4) + encode_path(self.path)

    def check(self, count: int, root: bytes) -> None:
        holds = proves(self.path, entry_leaf(self.id), self.entry, count, root)
        require(holds, "mismatch", "the transaction is not in that slot")
