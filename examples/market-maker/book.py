"""The exchange's side: which quote of each market maker stands."""

import json
from dataclasses import dataclass


@dataclass(frozen=True)
class Quote:
    number: int
    bid: int
    ask: int


class Book:
    """Goes by each sender's own numbers, so it also suits senders that use no stream."""

    def __init__(self) -> None:
        self.standing: dict[bytes, Quote] = {}

    def apply(self, sender: bytes, payload: bytes) -> None:
        """Anybody can put anything in the log, so what is no quote is skipped."""
        try:
            quote = Quote(**json.loads(payload))
        except (ValueError, TypeError, RecursionError):
            return
        if any(type(field) is not int for field in (quote.number, quote.bid, quote.ask)):
            return
        if sender not in self.standing or quote.number > self.standing[sender].number:
            self.standing[sender] = quote
