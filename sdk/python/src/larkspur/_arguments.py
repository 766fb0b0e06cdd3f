"""Checks of what callers pass in, so that a wrong value fails its own call, at once."""

import math
from collections.abc import Iterable
from types import UnionType

from ._encoding import U64_MAX, Position
from ._transaction import Transaction


def expect(value: object, kind: type | UnionType, name: str, expected: str) -> None:
    if not isinstance(value, kind):
        raise TypeError(f"{name} must be {expected}, not {type(value).__name__}")


def expect_transaction(value: object) -> None:
    expect(value, Transaction, "the transaction", "a Transaction (see Transaction.decode)")


def expect_key(key: object) -> None:
    expect(key, bytes | Position, "the key", "an id in bytes, or a Position")
    if isinstance(key, Position) and not (0 <= key.round <= U64_MAX and 0 <= key.offset < 2**32):
        raise ValueError("the position is out of range")


def expect_seconds(value: float, name: str) -> None:
    expect(value, int | float, name, "a number of seconds")
    if math.isnan(value) or value < 0:
        raise ValueError(f"{name} must not be negative or NaN")


def expect_urls(urls: Iterable[object], name: str) -> None:
    if isinstance(urls, str):
        raise TypeError(f"{name} must be a list of URLs, not one string")
    for url in urls:
        expect(url, str, f"each of {name}", "a URL")
