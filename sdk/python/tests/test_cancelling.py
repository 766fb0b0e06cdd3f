"""A task that is cancelled just as its wait ends must still stop, or closing it hangs."""

import asyncio
from types import SimpleNamespace

import pytest
from conftest import COMMITTEES

from larkspur._catch_up import CatchUp
from larkspur._epochs import Committees
from larkspur._members import Members
from larkspur._search import LogSearch
from larkspur.v1.common_pb2 import FollowRequest, FollowResponse
from larkspur.v1.epochs_pb2 import ClosingsResponse


async def turns(count):
    for _ in range(count):
        await asyncio.sleep(0)


def watch_the_ledger(event, monkeypatch):
    async def call_once(*_):
        return ClosingsResponse()

    monkeypatch.setattr("larkspur._catch_up._ASK_LEDGER_AGAIN_AFTER_S", 0)
    watcher = CatchUp(Committees(COMMITTEES["of_4"]), list)
    watcher._watcher.cancel()
    watcher._suspicions["ledger"] = event
    return watcher._watch(SimpleNamespace(url="ledger", call_once=call_once), set())


async def wait_for_a_member(event, _):
    await Members.ready(
        SimpleNamespace(_answered=event, options=SimpleNamespace(hedge_after_s=600))
    )
    await asyncio.Future()


async def read_the_log(event, _):
    async def read():
        await event.wait()
        event.clear()
        return b""

    channel = SimpleNamespace(
        unary_stream=lambda _: lambda _: SimpleNamespace(read=read, cancel=lambda: None)
    )
    search = SimpleNamespace(ledger=lambda: SimpleNamespace(channel=channel, path=str))
    await anext(LogSearch._stream(search, "Follow", FollowRequest(), FollowResponse, "batch"))


@pytest.mark.parametrize("work", [watch_the_ledger, wait_for_a_member, read_the_log])
async def test_no_cancellation_is_lost(work, monkeypatch):
    for delay in range(5):
        event = asyncio.Event()
        task = asyncio.create_task(work(event, monkeypatch))
        await turns(20)
        event.set()
        await turns(delay)
        task.cancel()
        await turns(20)
        assert task.cancelled(), f"it ignored a cancellation {delay} turns after its wait ended"
