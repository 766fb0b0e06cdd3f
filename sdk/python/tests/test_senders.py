"""The feed of chosen senders, from real followers."""

import asyncio
import base64
import json
import os
import signal
import subprocess
import urllib.request
from contextlib import ExitStack, aclosing, asynccontextmanager, nullcontext, suppress

import grpc
import pytest
from conftest import VECTORS

from larkspur import Client, Invalid, Options, Refusal, SenderKey
from larkspur.v1.follower_pb2 import EntriesPage, FindEntriesRequest

KEYS = [SenderKey.generate() for _ in range(7)]
CHOSEN = [key.public for key in KEYS[:2]]


@pytest.fixture
def followers(dev, tmp_path):
    """Two followers' processes, by URL."""
    with ExitStack() as stack:
        started = {}
        for name in "ab":
            flags = "--json", "--listen=127.0.0.1:0", "--skip-history", f"--data={tmp_path / name}"
            command = os.environ["LARKSPUR_BIN"], "follower", *flags
            process = subprocess.Popen(command, cwd=dev.dir, stdout=subprocess.PIPE)
            stack.enter_context(process)
            stack.callback(process.kill)
            started[json.loads(process.stdout.readline())["url"]] = process
        yield started


async def send(client, count):
    """Returns the pre-confirmations of the chosen senders' among them."""
    signed = [KEYS[n % len(KEYS)].sign(client.committee, bytes(n)) for n in range(count)]
    proofs = [outcome.preconfirmation for outcome in await (await client.send_all(signed))]
    return sorted(
        (it for it in proofs if it.transaction.sender in CHOSEN), key=lambda it: it.position
    )


async def newest_height(dev, follower_url):
    client = Client(dev.committee, Options(follower_urls=[follower_url]))
    async with client, aclosing(client.follow_senders(CHOSEN)) as feed:
        return (await anext(feed)).certified.header.height


async def test_it_gives_just_their_entries_with_proofs_whichever_follower_freezes(dev, followers):
    # Each begins its log where the ledger is when it first asks, so one may lack the other's start.
    start = max([await newest_height(dev, url) for url in followers])
    client = Client(dev.committee, Options(follower_urls=list(followers)))
    async with client, aclosing(client.follow_senders(CHOSEN, start)) as feed:
        await anext(feed)
        for frozen in followers.values():
            frozen.send_signal(signal.SIGSTOP)
            expected, given = await send(client, 1) + await send(client, 501), []
            while len(given) < len(expected):
                excerpt = await anext(feed)
                proofs = [
                    client.verifier.preconfirmation(it.encoded) for it in excerpt.preconfirmations
                ]
                assert [(it.position, it.transaction) for it in proofs] == list(excerpt.entries)
                given += excerpt.entries
            assert given == [(it.position, it.transaction) for it in expected]
            frozen.send_signal(signal.SIGCONT)


async def test_no_changed_byte_of_an_excerpt_passes(dev, followers):
    client = Client(dev.committee, Options(follower_urls=list(followers)[:1]))
    async with client, aclosing(client.follow_headers()) as headers:
        await anext(headers)
        height = (await send(client, 5))[0].certified.header.height
        while (await anext(headers)).header.height < height:
            pass
    url = f"{client.options.follower_urls[0]}/v1/excerpts?senders={CHOSEN[0].hex()}&height={height}"
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as lines:
        line = next(it for it in map(json.loads, lines) if it["type"] == "batch")
    data = base64.b64decode(line["excerpt"])
    assert len(client.verifier.excerpt(data, CHOSEN).entries) == 1
    with pytest.raises(Invalid, match="another sender"):
        client.verifier.excerpt(data, CHOSEN[1:])
    for at in range(len(data)):
        for changed in (data[:at], data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]):
            with suppress(Invalid):
                client.verifier.excerpt(changed, CHOSEN)
                pytest.fail(f"a change at byte {at} passed")


async def test_it_needs_a_follower_and_a_list_of_keys(dev):
    async with Client(dev.committee) as client:
        with pytest.raises(Refusal, match=r"unknown_path.*follower_urls"):
            await anext(client.follow_senders(CHOSEN))
        for senders in ([], CHOSEN[0], [CHOSEN[0].hex()], [bytes([n] * 32) for n in range(101)]):
            with pytest.raises(ValueError):
                client.follow_senders(senders)


async def until_searchable(client, span):
    async with asyncio.timeout(60):
        while True:
            try:
                return [page async for page in client.find_entries(CHOSEN, **span)]
            except Refusal as refusal:
                assert refusal.code == "catching_up"


async def test_pages_give_a_span_of_time_whichever_follower_is_down(dev, followers):
    start = max([await newest_height(dev, url) for url in followers])
    async with Client(dev.committee, Options(follower_urls=list(followers))) as client:
        _, expected, later = [await send(client, count) for count in (5, 501, 5)]
        times = [it.certified.header.log_time_ms for it in (expected[0], later[0])]
        span = {"since_ms": times[0], "until_ms": times[1], "from_height": start}
        next(iter(followers.values())).kill()
        # Once the other follower has the whole span, the first search must succeed.
        async with Client(dev.committee, Options(follower_urls=list(followers)[1:])) as other:
            await until_searchable(other, span)
        pages = [page async for page in client.find_entries(CHOSEN, **span)]
        assert pages[-1].searched_until_ms == times[1]
        excerpts = [excerpt for page in pages for excerpt in page.excerpts]
        given = [entry for excerpt in excerpts for entry in excerpt.entries]
        assert given == [(it.position, it.transaction) for it in expected]
        assert pages[-1].next_height == later[0].certified.header.height

        [process.kill() for process in followers.values()]
        [process.wait() for process in followers.values()]
        with pytest.raises(Refusal, match="unreachable"):
            await anext(client.find_entries(CHOSEN, **span))


@asynccontextmanager
async def fake_follower(find_entries):
    methods = {"FindEntries": grpc.unary_unary_rpc_method_handler(find_entries)}
    handler = grpc.method_handlers_generic_handler("larkspur.v1.Follower", methods)
    server = grpc.aio.server(handlers=[handler])
    url = f"http://127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    await server.start()
    yield url
    await server.stop(None)


async def test_a_search_ends_though_a_follower_would_send_empty_pages_for_ever(dev, monkeypatch):
    async def creep(request, _context):
        height = FindEntriesRequest.FromString(request).height
        return EntriesPage(next_height=height + 1).SerializeToString()

    monkeypatch.setattr("larkspur._pages._MAX_EMPTY_PAGES", 50)
    async with (
        fake_follower(creep) as url,
        Client(dev.committee, Options(follower_urls=[url])) as client,
    ):
        pages = client.find_entries(CHOSEN)
        for _ in range(50):
            await anext(pages)
        with pytest.raises(Refusal, match="in a row were empty"):
            await anext(pages)


async def test_a_last_page_needs_a_header_that_shows_that_it_covers_the_span(dev, monkeypatch):
    async def answer(_request, _context):
        return page.SerializeToString()

    async with (
        fake_follower(answer) as url,
        Client(dev.committee) as direct,
        Client(dev.committee, Options(follower_urls=[url])) as client,
    ):
        ours = (await direct.upgrade((await send(direct, 1))[0])).certified
        reached_ms = ours.header.log_time_ms + 1
        foreign = bytes.fromhex(VECTORS["certified_headers"][0]["hex"])
        monkeypatch.setattr("larkspur._pages._CLOCK_MARGIN_MS", -60_000, raising=False)
        for header, searched_ms, until_ms, why in [
            (ours.encoded, reached_ms, reached_ms, None),
            (ours.encoded, reached_ms, reached_ms + 1, "catching_up"),
            (ours.encoded, reached_ms + 1, reached_ms + 1, "beyond"),
            (foreign, 1, 1, "network"),
            (b"", reached_ms, reached_ms, "upgrade"),
        ]:
            page = EntriesPage(
                next_height=1, searched_until_ms=searched_ms, is_last=True, certified_header=header
            )
            with pytest.raises(Refusal, match=why) if why else nullcontext():
                await anext(client.find_entries(CHOSEN, until_ms=until_ms))
