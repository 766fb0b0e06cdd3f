"""One user of the Python SDK. It prints all that it is told, and runs until it is killed.

usage: customer.py payer|trader|reader COMMITTEE PAID FOLLOWER_URL [ETHEREUM_URL SETTLEMENT_URL]
"""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import asyncio
import functools
import itertools
import json
import os
import random
import sys
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from larkspur import (
    Client,
    Committee,
    Confirmed,
    Lapsed,
    Options,
    Order,
    Paid,
    Refusal,
    SenderKey,
    UpperBound,
    Verifier,
    Wallet,
)
from system import http

KEY = SenderKey(bytes([7] * 32))
# Shorter than an outage, so that wallets must prove transactions dead, and streams break.
LIFETIME_MS = 5000
ORDERS_A_SECOND = 5
CALLS_A_SECOND = 10
TRADES_A_SECOND = 200


def report(what: str, payload: bytes = b"", position: object = "") -> None:
    line = {"what": what, "payload": payload.decode(), "position": str(position)}
    print(json.dumps(line) + "\n", end="", flush=True)


async def pay(client: Client, directory: Path) -> None:
    """Pays, forces and asks about orders that are numbered by the clock, so that payers compete."""
    wallet, merchant = Wallet(client, KEY), Verifier(client.committees)

    async def check(proof: bytes, signed: bytes, payload: bytes) -> Paid | None:
        """On Ethereum it must ask a node. A refusal says nothing against the proof."""
        if not client.committee.contract:
            return merchant.payment(proof, transaction=signed, sender=KEY.public, payload=payload)
        with suppress(Refusal):
            return await client.verify_payment(
                proof, transaction=signed, sender=KEY.public, payload=payload
            )
        return None

    async def call(number: int) -> None:
        name, deadline_ms = f"order {number}", number * 1000 // ORDERS_A_SECOND + LIFETIME_MS
        order = Order(
            client.committee.network,
            KEY.public,
            name,
            deadline_ms,
            payload := name.encode(),
            tries=1 if number % 10 == 0 else 4,
            step_ms=LIFETIME_MS,
            ledger_only=number % 10 == 1,
        )
        # One in five is left until just before its deadline, so it lapses or needs more attempts.
        is_neglected = number % 5 == 0 and time.time() * 1000 < deadline_ms - 100
        choice = 0 if is_neglected else random.random()
        is_forced = choice < 0.3 or order.ledger_only
        # On Ethereum only the clerk has an account to force with.
        if choice < 0.2 or (is_forced and client.committee.contract):
            outcome = await wallet.outcome(order)
        elif choice < 0.3:
            outcome = await wallet.force(order)
        else:
            outcome = await wallet.pay(order)
        if isinstance(outcome, Paid):
            proof, signed = outcome.proof.encoded, outcome.transaction.encoded
            sale = await check(proof, signed, payload) or outcome
            # For the auditor. No payer reads these files.
            attempt = (outcome.transaction.expiry_ms - deadline_ms) // LIFETIME_MS
            (new := directory / f"{os.getpid()}.tmp").write_bytes(signed)
            new.replace(directory / f"{number}.{attempt}.lktx")
            is_bound = isinstance(sale.position, UpperBound)
            report("bound" if is_bound else "paid", payload, sale.position)
        elif isinstance(outcome, Lapsed):
            report("lapsed", payload)

    async with asyncio.TaskGroup() as calls:
        while True:
            placed = time.time() - random.uniform(0, random.choice([0.3, 30]))
            calls.create_task(call(int(placed * ORDERS_A_SECOND)))
            await asyncio.sleep(1 / CALLS_A_SECOND)


async def trade(client: Client) -> None:
    """Sends numbered payloads through a stream, and opens another whenever that breaks."""

    def on_outcome(payload: bytes, future: "asyncio.Future[Any]") -> None:
        if isinstance(outcome := future.result(), Confirmed):
            report("traded", payload, outcome.preconfirmation.position)

    for name in itertools.count():
        stream, numbers = client.stream(KEY, lifetime_ms=LIFETIME_MS), itertools.count()
        while not stream.is_broken:
            payload = b"trade %d %d" % (name, next(numbers))
            future = await stream.send(stream.sign(payload))
            future.add_done_callback(functools.partial(on_outcome, payload))
            await asyncio.sleep(1 / TRADES_A_SECOND)


def oldest_height(follower: str) -> int:
    status, text = http(f"{follower}/v1/status")
    return int(json.loads(text).get("oldest_height") or 0) if status == 200 else 0


async def read(client: Client, follower: str) -> None:
    """Follows the others' entries, and goes on from where it was if the feed gives up."""
    height = 1
    while True:
        try:
            async for excerpt in client.follow_senders([KEY.public], height):
                for position, transaction in excerpt.entries:
                    report("read", transaction.payload, position)
                height += 1
        except Refusal as refusal:
            print(f"the feed gave up at {height}: {refusal}", file=sys.stderr)
            if refusal.code == "pruned" and (oldest := oldest_height(follower)):
                report("pruned", b"%d" % oldest, height)
                height += 1
            else:
                await asyncio.sleep(1)


async def main(role: str, committee: str, directory: str, follower: str, *chain: str) -> None:
    options = Options(follower_urls=[follower])
    if chain:
        options = replace(options, ethereum_url=chain[0], ledger_url=chain[1], is_own_follower=True)
    async with Client(Committee.load(committee), options) as client:
        if role == "payer":
            await pay(client, Path(directory))
        elif role == "trader":
            await trade(client)
        else:
            await read(client, follower)


asyncio.run(main(*sys.argv[1:]))
