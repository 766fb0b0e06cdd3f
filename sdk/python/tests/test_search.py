"""The fate of a transaction whose id the server has forgotten, or denies."""

import asyncio
import time
from itertools import repeat
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from conftest import vector

from larkspur import Client, Dead, Position, Refusal, SenderKey, Settled
from larkspur._chain import Batch
from larkspur._encoding import decode
from larkspur._search import LogSearch, _Search, _Subject

KEY = SenderKey.generate()


class Unhelped(Client):
    async def _call_ledger(self, method, request, *rest):
        if method == "ProveAbsence" or (method == "Lookup" and request.id):
            raise Refusal("not_found" if self.committee.contract else "pruned", "no such id")
        return await super()._call_ledger(method, request, *rest)


async def test_the_settled_log_shows_what_was_paid_and_what_is_dead(dev):
    async with asyncio.timeout(120), Unhelped(dev.committee) as client:
        await client.submit(KEY.sign(dev.committee, b"connect"))
        expiry_ms = int(time.time() * 1000) + 10_000
        paid, unsent = (KEY.sign(dev.committee, b"5", expiry_ms=expiry_ms) for _ in range(2))
        position = (await client.submit(paid)).preconfirmation.position
        fate = await client.wait_fate(paid)
        assert isinstance(fate, Settled) and fate.proof.position == position
        assert isinstance(await client.wait_fate(unsent), Dead)


@pytest.mark.parametrize(("beyond", "why"), [(0, "has not settled"), (1, "beyond the settled")])
async def test_a_search_does_not_read_unproved_batches_until_they_end(monkeypatch, beyond, why):
    encoded = vector("batches", "forced entries and a void slot")
    batch = decode(encoded, Batch.read)
    sought = max((it for _, it in batch.entries), key=lambda it: it.expiry_ms)
    assert sought.expiry_ms > batch.header.log_time_ms

    async def follow(*_):
        yield encoded
        raise AssertionError("it read on without a proof")

    search = LogSearch(None, None, None, AsyncMock(return_value=None), None)
    parent = SimpleNamespace(height=batch.header.height - 1, digest=batch.header.parent)
    monkeypatch.setattr(search, "_last_too_early", AsyncMock(return_value=parent))
    monkeypatch.setattr(search, "_follow", follow)
    with pytest.raises(Refusal, match=why):
        await search.find(sought, SimpleNamespace(settled_height=batch.header.height - beyond))


def interrupted_search(monkeypatch, codes):
    """Each feed gives one batch if it is the search's first, and then fails with the next code."""
    encoded = vector("batches", "forced entries and a void slot")
    header = decode(encoded, Batch.read).header

    async def follow(height, _):
        if height == header.height:
            yield encoded
        raise Refusal(next(codes), "no more")

    search = LogSearch(None, None, None, None, None)
    begin = AsyncMock(return_value=SimpleNamespace(height=header.height - 1, digest=header.parent))
    monkeypatch.setattr(search, "_last_too_early", begin)
    monkeypatch.setattr(search, "_follow", follow)

    async def find(minute):
        sought = SimpleNamespace(sender=KEY.public, expiry_ms=(1 << 50) + minute * 60_000)
        with pytest.raises(Refusal, match="no more"):
            await search.find(sought, SimpleNamespace(settled_height=99))

    return find, begin


async def test_a_search_that_was_led_to_a_pruned_height_begins_again(monkeypatch):
    find, begin = interrupted_search(monkeypatch, iter(["unreachable", "pruned", "unreachable"]))
    for _ in range(3):
        await find(0)
    assert begin.await_count == 2


async def test_searches_that_take_turns_do_not_evict_each_other(monkeypatch):
    find, begin = interrupted_search(monkeypatch, repeat("unreachable"))
    for minute in [*range(17)] * 2:
        await find(minute)
    assert begin.await_count == 18


def test_a_position_in_the_log_displaces_a_forced_slot_that_was_read_before():
    search, transaction = _Search(_Subject(KEY.public, range(1))), SimpleNamespace(id=b"id")
    for round_ in (2, 1, 2):
        search.add(Position(round_, 0), transaction)
    assert search.found == {b"id": Position(1, 0)}
