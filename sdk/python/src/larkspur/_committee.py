"""The committee file: docs/spec/formats.md, section 3."""

import json
import os
import re
from dataclasses import astuple, dataclass, field, replace
from typing import Any, NamedTuple, Self

from py_arkworks_bls12381 import G2Point

from ._crypto import ML_DSA_KEY_BYTES, POP, bls, bls_point, tagged_hash
from ._encoding import decode
from ._errors import Invalid, require
from ._succession import (
    LEDGER_SCHEMES,
    SCHEME_CODES,
    Date,
    LedgerSignature,
    Succession,
    TrustedKey,
    follow,
    last_number,
    may_become,
)

MAX_BLS_SUCCESSOR_BYTES, _MAX_SUCCESSOR_BYTES = 96_000, 294_000
MAX_ML_DSA_MEMBERS = 50
# From version 3 on, a file has a key with this prefix, which names the first release that reads it.
_NEEDS_PREFIX = "needs-larkspur-"
_KEYS_OF_VERSION_3 = (f"{_NEEDS_PREFIX}0.3", "schemes", "ledger_successions")


class Schemes(NamedTuple):
    """The signature scheme of each kind of key."""

    certifying: str
    identity: str
    ledger: str


@dataclass(frozen=True)
class Parameters:
    """The network's limits."""

    max_payload_bytes: int
    max_lifetime_ms: int
    max_segment_length: int
    max_forced_per_round: int


@dataclass(frozen=True)
class Contract:
    """A settlement contract on Ethereum."""

    chain_id: int
    address: str
    """`0x` and 40 lower-case hex digits."""
    round_seconds: int


@dataclass(frozen=True)
class Member:
    """One member. Its number is its place in `Committee.members`."""

    name: str
    url: str
    identity_key: bytes
    certifying_key: G2Point | bytes = field(repr=False)
    """A point for BLS, and bytes for ML-DSA-65."""

    def __reduce__(self) -> tuple[Any, ...]:
        """For other processes. The curve library's points cannot be pickled."""
        return _unpickle_member, (self.name, self.url, self.identity_key, _encoded_key(self))


def _encoded_key(member: Member) -> bytes:
    key = member.certifying_key
    return key if isinstance(key, bytes) else bytes(key.to_compressed_bytes())


def _unpickle_member(name: str, url: str, identity_key: bytes, key: bytes) -> Member:
    is_bls = len(key) != ML_DSA_KEY_BYTES
    return Member(name, url, identity_key, G2Point.from_compressed_bytes(key) if is_bls else key)


@dataclass(frozen=True)
class Committee:
    """The one thing that is trusted. Get the file from a source that deserves it."""

    network: bytes
    epoch: int
    parameters: Parameters
    ledger_key: bytes | None
    """The stand-in's key. None if the ledger is a contract."""
    ledger_url: str
    members: tuple[Member, ...]
    protocol: int | None = None
    """The version of the members' protocol. Only a first epoch's file may leave it out."""
    contract: Contract | None = None
    schemes: Schemes | None = None
    """Only a file of version 3 names them."""
    ledger_successions: tuple[Succession, ...] = field(default=(), repr=False)
    retired_ledger_keys: tuple[TrustedKey, ...] = field(default=(), repr=False, compare=False)
    """Oldest first. Only a committee that was learnt from closing proofs has any."""
    copies: int | None = None
    """How many members store each payload, if the file says so. Otherwise a quorum does."""

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Reads and checks a committee file. Raises `OSError` or `Invalid`."""
        with open(path, "rb") as file:
            return cls.parse(file.read())

    @classmethod
    def parse(cls, text: str | bytes) -> Self:
        """Checks a committee file, with every proof of possession. Raises `Invalid`."""
        file, protocol = _json(text), None
        if isinstance(file, dict) and "protocol" in file:
            protocol = _integer(file.pop("protocol"), 32)
        schemes, successions = _take_keys_of_version_3(file)
        _require(schemes is None or protocol is not None, "a protocol in version 3")
        copies = _integer(file.pop("copies"), 32) if schemes and "copies" in file else None
        version, network, epoch, parameters, ledger, members = _fields(
            file, "version network epoch parameters ledger members"
        )
        ledger_key, contract, ledger_url = _ledger(ledger)
        _require(isinstance(members, list), "a list of members")
        fields = (_hex(network, 8), _integer(epoch, 64), _parameters(parameters))
        entries = [_entry(member) for member in members]

        expected = 1 if protocol is None else 2 if schemes is None else 3
        why = f"a file with these keys has version {expected}, and this package reads none above 3"
        require(_integer(version, 8) == expected, "version", why)
        _require(4 <= len(members) <= 100, "4 to 100 members")
        proven = tuple(_member(*entry) for entry in entries)
        committee = cls(
            *fields, ledger_key, ledger_url, proven, protocol, contract, schemes, successions
        )
        committee = replace(committee, copies=copies)
        committee._check_keys()
        fits = protocol is not None and committee.parameters.max_payload_bytes <= 65_536
        _require(fits or not contract, "version 2 and payloads of at most 64 KiB, with a contract")
        _check_bounds(committee.parameters)
        identity_keys = {member.identity_key for member in committee.members}
        certifying_keys = {member.certifying_key for member in committee.members}
        _require(len(identity_keys) == len(certifying_keys) == len(members), "no key twice")
        _require(len({m.name for m in committee.members}) == len(members), "no name twice")
        return committee

    def _check_keys(self) -> None:
        schemes, successions = self._schemes(), self.ledger_successions
        why = "no ml-dsa-65 with the Ethereum contract, which verifies only BLS and Ed25519"
        _require(not self.contract or "ml-dsa-65" not in schemes, why)
        _require(schemes.identity == "ed25519", "identity keys in ed25519")
        found = {
            "ml-dsa-65" if isinstance(m.certifying_key, bytes) else "bls" for m in self.members
        }
        _require(found == {schemes.certifying}, f"certifying keys in {schemes.certifying}")
        fits = schemes.certifying == "bls" or len(self.members) <= MAX_ML_DSA_MEMBERS
        _require(fits, "at most 50 members with ml-dsa-65 certificates")
        ledger = "contract" if self.ledger_key is None else LEDGER_SCHEMES[len(self.ledger_key)]
        _require(schemes.ledger == ledger, f"a ledger with the scheme {schemes.ledger}")
        is_named = not successions or successions[-1].key == self.ledger_key
        _require(is_named, "the ledger's key in the last succession")

    def _schemes(self) -> Schemes:
        return self.schemes or Schemes("bls", "ed25519", "contract" if self.contract else "ed25519")

    @property
    def ledger_key_number(self) -> int:
        """How often the ledger's key has been replaced."""
        return last_number(self.ledger_successions)

    @property
    def max_faulty(self) -> int:
        return (len(self.members) - 1) // 3

    @property
    def quorum(self) -> int:
        return (len(self.members) + self.max_faulty) // 2 + 1

    @property
    def fingerprint(self) -> bytes:
        """What people compare, in hex, to know that they hold the same committee."""
        parts = [self.network, self.epoch.to_bytes(8)]
        parts += [parameter.to_bytes(4) for parameter in astuple(self.parameters)]
        identities = [_identity(member) for member in self.members]
        keys = [_encoded_key(member) for member in self.members]
        if self.protocol is None:
            entries = [identity + key for identity, key in zip(identities, keys, strict=True)]
            return tagged_hash(b"committee", b"".join([*parts, self._ledger_id(), *entries]))
        tag, kind = b"committee-details", bytes([self.contract is not None])
        if self.schemes:
            codes = bytes(SCHEME_CODES[scheme] for scheme in self.schemes)
            tag, kind = b"committee-details/v2", codes + self.ledger_key_number.to_bytes(4)
        details = [self.protocol.to_bytes(4), kind, self._ledger_id(), *identities]
        if self.copies is not None:
            details.append(self.copies.to_bytes(4))
        parts += [tagged_hash(tag, b"".join(details)), *keys]
        return tagged_hash(b"committee/v3", b"".join(parts))

    def _ledger_id(self) -> bytes:
        """What makes a round true, as a fingerprint has it."""
        if not (contract := self.contract):
            return self.require_ledger_key()
        address = bytes.fromhex(contract.address[2:])
        return contract.chain_id.to_bytes(8) + address + contract.round_seconds.to_bytes(4)

    def require_ledger_key(self) -> bytes:
        if self.ledger_key is None:
            why = "this network settles on Ethereum, so checking a round takes an Ethereum node"
            raise Invalid("needs_chain", why)
        return self.ledger_key

    def has_retired_signer(self, signature: bytes) -> bool:
        """Whether a signature of the ledger claims to be by an earlier key, or by a rival."""
        number, key = self.ledger_key_number, self.ledger_key
        read = decode(signature, LedgerSignature.read)
        return key is not None and not read.claims_descent(number, key)

    def require_ledger_signed(self, message: bytes, signature: bytes, date: Date) -> None:
        present = TrustedKey(self.ledger_key_number, self.require_ledger_key())
        known = (*self.retired_ledger_keys, present)
        decode(signature, LedgerSignature.read).verify(self.network, known, message, date)

    def successor(self, file: bytes) -> Self:
        """Checks the next epoch's file, and that it may take over from this committee."""
        _require(len(file) <= _MAX_SUCCESSOR_BYTES, "a successor's file of at most 294,000 bytes")
        new = self.parse(file)
        fits = new._schemes().certifying != "bls" or len(file) <= MAX_BLS_SUCCESSOR_BYTES
        _require(fits, "a successor's file of at most 96,000 bytes, with BLS keys")
        _require(new.protocol is not None, "a successor that names its protocol")
        _require(self.schemes is None or new.schemes is not None, "no earlier version")
        _require(all(map(may_become, self._schemes(), new._schemes())), "no earlier scheme")
        same = new.network == self.network and self._hands_ledger_to(new)
        _require(same and new.epoch == self.epoch + 1, "the next epoch of this network and ledger")
        limits = zip(astuple(self.parameters), astuple(new.parameters), strict=True)
        _require(all(before <= after for before, after in limits), "no parameter to fall")
        return new

    def _hands_ledger_to(self, new: "Committee") -> bool:
        """Members cannot appoint a ledger."""
        number = self.ledger_key_number
        if new.ledger_key_number <= number:
            return (new.ledger_key_number, new._ledger_id()) == (number, self._ledger_id())
        try:
            key = self.require_ledger_key()
            return follow(self.network, number, key, new.ledger_successions) == new.ledger_key
        except Invalid:
            return False

    def after(self, old: "Committee", closing: Date) -> Self:
        """This successor of `old`, for one who has verified the closing header of that date."""
        retired = old.retired_ledger_keys
        if self.ledger_key_number > old.ledger_key_number:
            last = closing._replace(expiry_ms=closing.time_ms + old.parameters.max_lifetime_ms)
            retired += (TrustedKey(old.ledger_key_number, old.require_ledger_key(), last),)
        return replace(self, retired_ledger_keys=retired)

    def require_network(self, network: bytes) -> None:
        require(network == self.network, "wrong_network", "it was made for another network")


def _identity(member: Member) -> bytes:
    name = member.name.encode()
    return len(name).to_bytes(4) + name + member.identity_key


def _take_keys_of_version_3(file: Any) -> tuple[Schemes | None, tuple[Succession, ...]]:
    keys = set(file) if isinstance(file, dict) else set()
    for key in keys - set(_KEYS_OF_VERSION_3):
        if key.startswith(_NEEDS_PREFIX):
            release = key.removeprefix(_NEEDS_PREFIX)
            raise Invalid("bad_committee", f"it needs Larkspur {release!r} or later")
    if keys.isdisjoint(_KEYS_OF_VERSION_3):
        return None, ()
    needs, named, successions = (file.pop(key, None) for key in _KEYS_OF_VERSION_3)
    _require(needs is True and isinstance(successions, list), "all the keys of version 3")
    schemes = Schemes(*map(_string, _fields(named, "certifying identity ledger")))
    _require(set(schemes) <= set(SCHEME_CODES), "schemes that this package knows")
    return schemes, tuple(map(_succession, successions))


def _succession(value: Any) -> Succession:
    encoded = _hex(value, len(_string(value)) // 2)
    try:
        return decode(encoded, Succession.read)
    except Invalid as error:
        raise Invalid("bad_committee", f"a succession is {error}") from None


def _ledger(value: Any) -> tuple[bytes | None, Contract | None, str]:
    if not (isinstance(value, dict) and "contract" in value):
        key, url = _fields(value, "key url")
        length = len(_string(key)) // 2
        return _hex(key, length if length in LEDGER_SCHEMES else 32), None, _string(url)
    chain_id, address, seconds, url = _fields(value, "chain_id contract round_seconds url")
    _require(_string(address).startswith("0x"), "an address that begins with 0x")
    _require(_integer(chain_id, 32) > 0 and _integer(seconds, 32) > 0, "numbers above 0")
    return None, Contract(chain_id, f"0x{_hex(address[2:], 20).hex()}", seconds), _string(url)


def _parameters(value: Any) -> Parameters:
    names = "max_payload_bytes max_lifetime_ms max_segment_length max_forced_per_round"
    return Parameters(*(_integer(each, 32) for each in _fields(value, names)))


def _check_bounds(parameters: Parameters) -> None:
    payload, _, segment, forced = astuple(parameters)
    holds = payload <= 131_072 and segment <= 2**31 and 1 <= forced <= min(16_384, segment)
    _require(holds, "parameters within their bounds")


def _entry(value: Any) -> tuple[str, str, bytes, bytes, bytes | None]:
    """Only a BLS key has a proof of possession."""
    is_bls = not isinstance(value, dict) or "possession" in value
    name, identity_key, key, peer_address, url, *possession = _fields(
        value, "name identity_key certifying_key peer_address url" + " possession" * is_bls
    )
    _string(peer_address)
    keys = (_hex(identity_key, 32), _hex(key, 96 if is_bls else ML_DSA_KEY_BYTES))
    return (_string(name), _string(url), *keys, _hex(possession[0], 48) if is_bls else None)


def _member(
    name: str, url: str, identity_key: bytes, encoded: bytes, possession: bytes | None
) -> Member:
    if possession is None:
        return Member(name, url, identity_key, encoded)
    key = bls_point(G2Point, encoded)
    if key is None or not bls(key, POP, encoded, possession):
        raise Invalid("bad_committee", f"{name!r} has not proved possession of its key")
    return Member(name, url, identity_key, key)


def _require(holds: bool, what: str) -> None:
    require(holds, "bad_committee", f"expected {what}")


def _json(text: str | bytes) -> Any:
    def each_key_once(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
        _require(len(dict(pairs)) == len(pairs), "each key once")
        return dict(pairs)

    def unsigned(digits: str) -> int:
        _require(digits.isdecimal(), f"a number without a sign, not {digits}")
        return int(digits)

    try:
        # Given bytes, `json` would guess among encodings.
        text = text if isinstance(text, str) else text.decode()
        return json.loads(text, object_pairs_hook=each_key_once, parse_int=unsigned)
    except (ValueError, RecursionError) as error:
        raise Invalid("bad_committee", f"it is not JSON: {error}") from None


def _fields(value: Any, names: str) -> list[Any]:
    _require(isinstance(value, dict) and set(value) == set(names.split()), f"the keys {names}")
    return [value[name] for name in names.split()]


def _integer(value: Any, bits: int) -> int:
    # Not `isinstance`, which would take `true` for 1.
    _require(type(value) is int and value < 2**bits, f"a u{bits}, not {value!r}")
    return int(value)


def _string(value: Any) -> str:
    _require(isinstance(value, str), f"a string, not {value!r}")
    _require(not re.search("[\ud800-\udfff]", value), "no half of a surrogate pair")
    _require("\ufffd" not in value, "no replacement character (U+FFFD)")
    return str(value)


def _hex(value: Any, length: int) -> bytes:
    digits = re.fullmatch(f"[0-9a-fA-F]{{{2 * length}}}", _string(value))
    _require(digits is not None, f"{length} bytes in hex, not {value!r}")
    return bytes.fromhex(value)
