"""A market maker: streams quotes, follows the log, and checks the one against the other."""

import argparse
import asyncio
import json
import os
import random
import statistics
import sys
import time
from collections import Counter
from contextlib import aclosing
from functools import partial
from pathlib import Path

from book import Book
from outbox import Outbox

from larkspur import (
    Client,
    Committee,
    Confirmed,
    Dead,
    LarkspurError,
    Options,
    Outcome,
    Position,
    Preconfirmation,
    Refusal,
    Refused,
    SenderKey,
    Transaction,
)

# A stale quote is worse than none. This is a deadline only because a stream's transactions are
# committee-only: whoever held any other could force it, and have it executed up to a round later.
QUOTE_LIFETIME_MS = 10_000
TICK_S = 0.01
MAX_QUOTES_AT_ONCE = 200
TRIM_OUTBOX_EVERY_S = 10.0


class MarketMaker:
    def __init__(self, client: Client, outbox: Outbox) -> None:
        self.client = client
        self.outbox = outbox
        self.of_last_run = outbox.read()
        # What the outbox must keep: every quote that has neither a confirmation nor a fate.
        self.unresolved = {quote.id: quote for quote in self.of_last_run}
        self.key = SenderKey.generate()
        self.stream = client.stream(self.key, lifetime_ms=QUOTE_LIFETIME_MS)
        self.price = 10_000
        self.book = Book()
        self.outcomes: Counter[str] = Counter()
        self.latencies_ms: list[float] = []
        self.confirmed: dict[bytes, Position] = {}
        self.signed: list[bytes] = []
        self.seen: dict[bytes, Position] = {}
        self.in_doubt: list[Transaction] = []
        self.last: Preconfirmation | None = None
        self.followed_to = Position(0, 0)

    async def recover(self) -> None:
        """Learns what became of an interrupted run's quotes. Any of them may have been executed.

        That takes up to two rounds, so it runs beside the trading.
        """
        if self.of_last_run:
            await self.report_fates("the last run's quotes", self.of_last_run)

    async def quote(self, rate: int, count: int) -> None:
        """Sends quotes on schedule, without waiting for answers, until the stream breaks."""
        start, sent, futures = time.monotonic(), 0, []
        trimmed_at = start
        while sent < count and not self.stream.is_broken:
            if time.monotonic() - trimmed_at > TRIM_OUTBOX_EVERY_S:
                await asyncio.to_thread(self.outbox.keep_only, list(self.unresolved.values()))
                trimmed_at = time.monotonic()
            due = min(int((time.monotonic() - start) * rate), count, sent + MAX_QUOTES_AT_ONCE)
            if due == sent:
                await asyncio.sleep(TICK_S)
                continue
            quotes = [self.sign_quote(number) for number in range(sent, due)]
            self.signed.extend(quote.id for quote in quotes)
            self.unresolved |= {quote.id: quote for quote in quotes}
            await asyncio.to_thread(self.outbox.add, quotes)
            futures.append(asyncio.gather(*[await self.stream.send(quote) for quote in quotes]))
            futures[-1].add_done_callback(partial(self.answered, start + sent / rate))
            sent = due
        await asyncio.gather(*futures)

    def sign_quote(self, number: int) -> Transaction:
        self.price += random.choice((-1, 1))
        order = {"number": number, "bid": self.price - 2, "ask": self.price + 2}
        return self.stream.sign(json.dumps(order).encode())

    def answered(self, due_at: float, future: asyncio.Future[list[Outcome]]) -> None:
        if future.cancelled() or future.exception():
            return
        self.latencies_ms.append((time.monotonic() - due_at) * 1000)
        for outcome in future.result():
            match outcome:
                case Confirmed(preconfirmation=proof):
                    self.outcomes["confirmed"] += 1
                    self.confirmed[proof.id] = proof.position
                    del self.unresolved[proof.id]
                    if self.last is None or proof.position > self.last.position:
                        self.last = proof
                case _:
                    # Even a refused quote may be live, until the ledger proves it dead.
                    self.outcomes["refused" if isinstance(outcome, Refused) else "unknown"] += 1
                    self.in_doubt.append(outcome.transaction)

    async def follow(self, height: int) -> None:
        """Reads everyone's orders in their final order, and keeps the book."""
        async with aclosing(self.client.follow(height)) as feed:
            async for batch in feed:
                for position, transaction in batch.entries:
                    self.book.apply(transaction.sender, transaction.payload)
                    if transaction.sender == self.key.public:
                        self.seen[transaction.id] = position
                self.followed_to = batch.header.end

    async def trade(self, rate: int, seconds: int) -> None:
        # Fixing the start before the first quote means that the feed cannot miss one.
        deadline_s = self.client.options.deadline_s
        async with aclosing(self.client.follow_headers()) as headers, asyncio.timeout(deadline_s):
            newest = await anext(headers)
        async with asyncio.TaskGroup() as tasks:
            follower = tasks.create_task(self.follow(newest.header.height))
            await self.quote(rate, rate * seconds)
            # In an outage, the feed may never reach a quote that has only an early certificate.
            give_up_at = time.monotonic() + deadline_s
            while self.last and self.followed_to <= self.last.position:
                if self.stream.is_broken and time.monotonic() > give_up_at:
                    break
                await asyncio.sleep(TICK_S)
            follower.cancel()

    async def report_fates(self, which: str, quotes: list[Transaction]) -> None:
        is_dead = []
        for quote in quotes:
            try:
                is_dead.append(isinstance(await self.client.wait_fate(quote), Dead))
            except Refusal as refusal:
                if refusal.code != "pruned":
                    raise
                print(f"the ledger no longer knows whether {quote.id.hex()} has settled")
        print(f"of {which}, {sum(is_dead)} are dead and {is_dead.count(False)} have settled")
        for quote in quotes:
            self.unresolved.pop(quote.id, None)

    async def report(self) -> bool:
        kinds = ("confirmed", "refused", "unknown")
        print(", ".join(f"{self.outcomes[kind]} {kind}" for kind in kinds))
        if self.in_doubt:
            await self.report_fates("those not confirmed", self.in_doubt)
        self.outbox.clear()
        if self.last is None:
            return False
        print(f"median latency {statistics.median(self.latencies_ms):.0f} ms")
        kept = len(self.confirmed.items() & self.seen.items())
        print(f"{kept} of them seen in the feed at the confirmed position")
        is_in_order = list(self.seen) == self.signed[: len(self.seen)]
        print(f"the feed has them {'in' if is_in_order else 'OUT OF'} order")
        print(f"the book has {self.book.standing.get(self.key.public)}")
        proof = await self.client.wait_settled(self.last)
        print(f"the last settled at {proof.position}, in round {proof.round.round}")
        return kept == len(self.confirmed) and is_in_order and not self.stream.is_broken


async def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    default = os.environ.get("LARKSPUR_COMMITTEE", "larkspur-dev/committee.json")
    parser.add_argument("--committee", default=default, help="the committee file")
    parser.add_argument("--rate", type=int, default=1000, help="quotes a second")
    parser.add_argument("--seconds", type=int, default=5, help="how long to quote")
    parser.add_argument("--outbox", type=Path, default="quotes.outbox", help="where to save quotes")
    node = os.environ.get("LARKSPUR_ETHEREUM_URL")
    parser.add_argument("--ethereum-url", default=node, help="on Ethereum, a node that you trust")
    parser.add_argument("--own-follower", help="on Ethereum, your follower's --ledger-listen URL")
    arguments = parser.parse_args()
    try:
        committee = Committee.load(arguments.committee)
    except (OSError, LarkspurError) as error:
        sys.exit(f"{error}\nStart `larkspur dev` in this directory, or pass --committee.")
    if committee.contract and not (arguments.ethereum_url and arguments.own_follower):
        sys.exit("On Ethereum, a quote's fate takes both --ethereum-url and --own-follower.")
    try:
        outbox = Outbox(arguments.outbox)
    except BlockingIOError:
        sys.exit(f"{arguments.outbox} is in use by another market maker: pass --outbox.")
    options = Options(
        token=os.environ.get("LARKSPUR_TOKEN"),
        ethereum_url=arguments.ethereum_url,
        ledger_url=arguments.own_follower,
        is_own_follower=bool(arguments.own_follower),
    )
    async with Client(committee, options) as client:
        maker = MarketMaker(client, outbox)
        await asyncio.gather(maker.recover(), maker.trade(arguments.rate, arguments.seconds))
        return await maker.report()


if __name__ == "__main__":
    sys.exit(0 if asyncio.run(main()) else 1)
