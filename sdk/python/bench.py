"""One scenario of the SDK benchmark, in one process. sdk/bench.py runs and explains the scenarios.

Usage: python bench.py COMMITTEE_FILE SCENARIO SECONDS RATE PROOFS_FILE
"""

import asyncio
import gc
import json
import os
import statistics
import sys
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import aclosing
from functools import partial
from pathlib import Path
from typing import Any

from larkspur import (
    Client,
    Committee,
    Confirmed,
    Order,
    Outcome,
    Paid,
    SenderKey,
    Transaction,
    Verifier,
    Wallet,
)

Report = dict[str, Any]

COMMITTEE = Committee.load(sys.argv[1])
SECONDS, RATE, PROOFS = int(sys.argv[3]), int(sys.argv[4]), Path(sys.argv[5])
TOTAL = SECONDS * RATE
CHUNK, CHUNKS_AHEAD = 200, 2
sign = partial(SenderKey.generate().sign, COMMITTEE, os.urandom(256))


async def measure(work: Callable[[list[float]], Awaitable[int]]) -> Report:
    """Runs `work`, which returns how many transactions it handled, and says what that took."""
    latencies_ms: list[float] = []
    start, start_cpu = time.monotonic(), time.process_time()
    count = await work(latencies_ms)
    elapsed, cpu = time.monotonic() - start, time.process_time() - start_cpu
    report: Report = {"per_s": round(count / elapsed), "cpu_us": round(cpu / count * 1e6)}
    if latencies_ms:
        percentiles = statistics.quantiles(latencies_ms, n=100)
        report["ms"] = [round(percentiles[49]), round(percentiles[98])]
    return report


async def submit_all(
    make: Callable[[int], Awaitable[list[Transaction]]],
    *,
    paced: bool = False,
    singly: bool = False,
    proofs: list[bytes] | None = None,
) -> Report:
    """Submits `TOTAL` transactions: each when it is due, or as fast as the client takes them.

    `make(first)` gives the next `CHUNK`. It is asked for them while earlier ones are submitted.
    """
    confirmed = ended = 0
    done = asyncio.Event()

    def on_outcomes(first: int, future: asyncio.Future[Any]) -> None:
        nonlocal confirmed, ended
        outcomes: list[Outcome] = [future.result()] if singly else future.result()
        good = [each.preconfirmation for each in outcomes if isinstance(each, Confirmed)]
        if proofs is not None:
            proofs.extend(each.encoded for each in good)
        if paced:
            waited = time.monotonic() - start
            latencies_ms.extend((waited - n / RATE) * 1000 for n in range(first, first + CHUNK))
        confirmed, ended = confirmed + len(good), ended + len(outcomes)
        if ended == TOTAL:
            done.set()

    async def produce() -> None:
        for first in range(0, TOTAL, CHUNK):
            if paced:
                await asyncio.sleep(start + (first + CHUNK) / RATE - time.monotonic())
            await chunks.put(asyncio.ensure_future(make(first)))

    async def work(latencies: list[float]) -> int:
        producer = asyncio.create_task(produce())
        for first in range(0, TOTAL, CHUNK):
            transactions = await (await chunks.get())
            callback = partial(on_outcomes, first)
            if singly:
                for transaction in transactions:
                    (await client.send(transaction)).add_done_callback(callback)
            else:
                (await client.send_all(transactions)).add_done_callback(callback)
        await asyncio.gather(producer, done.wait())
        latencies += latencies_ms
        return confirmed

    chunks: asyncio.Queue[asyncio.Future[list[Transaction]]] = asyncio.Queue(CHUNKS_AHEAD)
    latencies_ms: list[float] = []
    async with Client(COMMITTEE) as client:
        await client.submit(sign())  # Connects.
        start = time.monotonic()
        return await measure(work) | {"failed": TOTAL - confirmed}


def sign_chunk() -> list[Transaction]:
    return [sign() for _ in range(CHUNK)]


async def sign_here(_first: int) -> list[Transaction]:
    return sign_chunk()


async def with_helper(paced: bool) -> Report:
    """Signs in a second process. `cpu_us` does not count that one."""
    loop = asyncio.get_running_loop()
    with ProcessPoolExecutor(1) as helper:
        helper.submit(sign_chunk).result()  # Forks, before gRPC has any threads.
        return await submit_all(lambda _: loop.run_in_executor(helper, sign_chunk), paced=paced)


async def presigned() -> Report:
    transactions = [sign() for _ in range(TOTAL)]
    gc.freeze()  # A real client would not hold them all, for the collector to scan.

    async def make(first: int) -> list[Transaction]:
        return transactions[first : first + CHUNK]

    return await submit_all(make)


async def sign_only() -> Report:
    async def work(_: list[float]) -> int:
        for _number in range(TOTAL):
            sign()
        return TOTAL

    return await measure(work)


async def relay() -> Report:
    """Decoded copies stand for what someone else signed, whose signatures the client checks."""
    encoded = [sign().encoded for _ in range(TOTAL)]
    proofs: list[bytes] = []

    async def make(first: int) -> list[Transaction]:
        return list(map(Transaction.decode, encoded[first : first + CHUNK]))

    report = await submit_all(make, proofs=proofs)
    PROOFS.write_bytes(b"".join(len(proof).to_bytes(4, "little") + proof for proof in proofs))
    return report


async def verify() -> Report:
    data, verifier = PROOFS.read_bytes(), Verifier(COMMITTEE)

    async def work(_: list[float]) -> int:
        at = count = 0
        while at < len(data):
            start = at + 4
            at = start + int.from_bytes(data[at:start], "little")
            verifier.preconfirmation(data[start:at])
            count += 1
        return count

    return await measure(work)


async def pay_orders(callers: int) -> Report:
    key, payload, deadline_ms = SenderKey.generate(), os.urandom(256), int(time.time() + 240) * 1000
    fields = (COMMITTEE.network, key.public)
    saved = [Order(*fields, str(n), deadline_ms, payload).encoded for n in range(TOTAL)]
    paid = 0

    async def pay_in_turn() -> None:
        nonlocal paid
        while saved:
            payment = await wallet.pay(Order.decode(saved.pop()))
            paid += isinstance(payment, Paid)

    async def work(_: list[float]) -> int:
        await asyncio.gather(*(pay_in_turn() for _ in range(callers)))
        return paid

    async with Client(COMMITTEE) as client:
        await client.submit(sign())  # Connects.
        wallet = Wallet(client, key)
        return await measure(work) | {"failed": TOTAL - paid}


async def follow(height: int | None) -> Report:
    async def work(latencies_ms: list[float]) -> int:
        end, count = time.monotonic() + SECONDS, 0
        async for batch in feed:
            count += len(batch.entries)
            lag_ms = time.time() * 1000 - batch.header.log_time_ms
            if not height:
                latencies_ms.append(lag_ms)
            if time.monotonic() >= end or (height and lag_ms < 1000):
                break
        return count

    async with Client(COMMITTEE) as client, aclosing(client.follow(height)) as feed:
        await anext(feed)  # Connects.
        return await measure(work)


SCENARIOS = {
    "sign": sign_only,
    "single": lambda: submit_all(sign_here, singly=True),
    "bulk": lambda: submit_all(sign_here),
    "presigned": presigned,
    "helper": lambda: with_helper(paced=False),
    "paced": lambda: with_helper(paced=True),
    "orders": lambda: pay_orders(2000),
    "backlog": lambda: pay_orders(TOTAL),
    "relay": relay,
    "verify": verify,
    "follow": lambda: follow(None),
    "catch_up": lambda: follow(1),
}

print(json.dumps(asyncio.run(SCENARIOS[sys.argv[2]]())))
