"""The client against `larkspur dev`."""

import asyncio
import os
import signal
import subprocess
import time
from contextlib import aclosing, closing, suppress
from dataclasses import replace
from urllib.parse import urlsplit

import pytest
from conftest import needs_stand_in

from larkspur import (
    Client,
    Confirmed,
    Dead,
    ForcedProof,
    ForcedReceipt,
    Invalid,
    NotYetKnown,
    Options,
    Position,
    Refusal,
    Refused,
    SenderKey,
    Settled,
    SettlementProof,
    Transaction,
    Unknown,
)

KEY = SenderKey.generate()
TIMEOUT_S = 120


async def test_either_kind_of_certificate_can_be_asked_for_and_an_early_one_is_upgraded(dev):
    async def pay(client):
        return (await client.submit(KEY.sign(dev.committee, b"pay"))).preconfirmation

    async with asyncio.timeout(TIMEOUT_S):
        async with Client(dev.committee, Options(certificate="final")) as client:
            assert (await pay(client)).kind == "final"
        async with Client(dev.committee) as client:
            # The final certificate may come first now and then.
            while (early := await pay(client)).kind != "early":
                pass
            final = client.verifier.preconfirmation((await client.upgrade(early)).encoded)
            assert (final.kind, final.position) == ("final", early.position)
    (dev.dir / "early.lkpc").write_bytes(early.encoded)
    subprocess.run([os.environ["LARKSPUR_BIN"], "upgrade", "early.lkpc"], cwd=dev.dir, check=True)
    upgraded = client.verifier.preconfirmation((dev.dir / "early.lkpc").read_bytes())
    assert (upgraded.kind, upgraded.transaction) == ("final", early.transaction)


async def test_a_payment_is_confirmed_found_and_settled_at_one_position(dev):
    async with asyncio.timeout(TIMEOUT_S), Client(dev.committee) as client:
        transaction = KEY.sign(dev.committee, b"pay")
        assert await client.lookup(transaction.id) is None
        assert await client.lookup(Position(2**40, 0)) is None
        preconfirmation = (await client.submit(transaction)).preconfirmation
        assert (
            await client.submit(transaction)
        ).preconfirmation.position == preconfirmation.position
        assert (await client.wait_settled(preconfirmation)).position == preconfirmation.position
        assert (await client.lookup(preconfirmation.id)).position == preconfirmation.position
        assert (await client.lookup(preconfirmation.position)).transaction == transaction
        assert (await client.final_round()).settled_head > preconfirmation.position
        if not dev.committee.contract:
            assert isinstance(await client.force(transaction), SettlementProof)
    (dev.dir / "python.lkpc").write_bytes(preconfirmation.encoded)
    (dev.dir / "python.lkcp").write_bytes(client.committees.closing_proofs)
    verify = "verify", "python.lkpc", "--closing-proofs=python.lkcp"
    subprocess.run([os.environ["LARKSPUR_BIN"], *verify], cwd=dev.dir, check=True)


async def test_pre_confirmations_of_several_batches_are_joined_to_their_settlement(dev):
    async with asyncio.timeout(TIMEOUT_S), Client(dev.committee) as client:
        held = []
        for _ in range(3):
            pair = [client.submit(KEY.sign(dev.committee, payload)) for payload in (b"a", b"b")]
            held[:0] = [outcome.preconfirmation for outcome in await asyncio.gather(*pair)]
        for each in held[:2]:
            await client.wait_settled(each)
        header = replace(held[0].certified.header, height=2**60)
        far = replace(held[0], certified=replace(held[0].certified, header=header))
        unsettled, *proofs = await client.settle([far, *held])
        assert unsettled is None
        assert proofs == [await client.verify(proof.encoded) for proof in proofs]
        assert [(it.id, it.position) for it in proofs] == [(it.id, it.position) for it in held]
        with pytest.raises(Invalid, match="not in that slot"):
            await client.settle([replace(held[0], slot=held[5].slot)])


async def test_refusals_carry_their_codes(dev):
    now_ms = int(time.time() * 1000)
    forged = Transaction.decode(KEY.sign(dev.committee, b"").encoded[:-64] + bytes(64))
    cases = {
        "bad_signature": forged,
        "expired": KEY.sign(dev.committee, b"", expiry_ms=now_ms - 600_000),
        "lifetime_too_long": KEY.sign(dev.committee, b"", expiry_ms=now_ms + 3_600_000),
        "ledger_only": KEY.sign(dev.committee, b"", ledger_only=True),
    }
    async with Client(dev.committee) as client:
        for code, transaction in cases.items():
            outcome = await client.submit(transaction)
            assert isinstance(outcome, Refused) and outcome.refusal.code == code, outcome
        if not dev.committee.contract:
            with pytest.raises(Refusal, match="bad_signature"):
                await client.force(forged)


@needs_stand_in
async def test_a_committee_only_transaction_is_confirmed_and_cannot_be_forced(dev):
    quote = KEY.sign(dev.committee, b"bid 99", committee_only=True)
    async with Client(dev.committee) as client:
        with pytest.raises(Refusal, match="committee_only"):
            await client.force(quote)
        assert isinstance(await client.submit(quote), Confirmed)
    with pytest.raises(ValueError, match="both"):
        KEY.sign(dev.committee, b"", ledger_only=True, committee_only=True)


async def test_an_expired_transaction_is_proved_dead_and_a_confirmed_one_settled(dev):
    late = KEY.sign(dev.committee, b"", expiry_ms=int(time.time() * 1000) - 60_000)
    live, unsent = KEY.sign(dev.committee, b"live"), KEY.sign(dev.committee, b"unsent")
    async with asyncio.timeout(TIMEOUT_S), Client(dev.committee) as client:
        assert isinstance(await client.submit(live), Confirmed)
        assert isinstance(await client.wait_fate(late), Dead)
        assert isinstance(await client.wait_fate(live), Settled)
        assert await client.fate(unsent) == NotYetKnown()


async def test_a_ledger_that_submits_whatever_it_is_shown_cannot_make_a_payment(dev):
    class Overheard(Client):
        async def _call_ledger(self, method, request, *rest):
            if shown := getattr(request, "transaction", None):
                await self.submit(Transaction.decode(shown))
            return await super()._call_ledger(method, request, *rest)

    async with asyncio.timeout(TIMEOUT_S), Overheard(dev.committee) as client:
        expiry_ms = int(time.time() * 1000) + 3_000
        unsent = KEY.sign(dev.committee, b"only asked about", expiry_ms=expiry_ms)
        assert isinstance(await client.wait_fate(unsent), Dead)


async def test_callers_that_wait_for_room_are_served_in_turn_and_within_the_limit(dev):
    async with (
        asyncio.timeout(TIMEOUT_S),
        Client(dev.committee, Options(max_in_flight=70)) as client,
    ):
        served, futures = [], []

        async def send(number, count):
            futures.append(
                await client.send_all([KEY.sign(dev.committee, b"") for _ in range(count)])
            )
            served.append(number)
            assert client._room >= 0

        counts = [1, 70, *[1] * 200, 69, 2]
        calls = [asyncio.create_task(send(*each)) for each in enumerate(counts)]
        await calls[0]
        for number in (1, 50):
            calls[number].cancel()
        await asyncio.gather(*calls[2:50], *calls[51:])
        assert served == [it for it in range(len(counts)) if it not in (1, 50)]
        assert all(
            isinstance(it, Confirmed) for some in await asyncio.gather(*futures) for it in some
        )


async def test_one_stream_keeps_its_order_across_requests(dev):
    async with Client(dev.committee, Options(hedge_after_s=30, prefer=[1])) as client:
        transactions = [KEY.sign(dev.committee, bytes(10_000)) for _ in range(300)]
        outcomes = await asyncio.gather(*[await client.send(each) for each in transactions])
    positions = [outcome.preconfirmation.position for outcome in outcomes]
    assert positions == sorted(set(positions))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
async def test_nothing_is_lost_with_the_member_in_use(own_dev, fault):
    committee, count = own_dev.committee, 2_000
    async with asyncio.timeout(TIMEOUT_S), Client(committee, Options(prefer=[2])) as client:
        followed = []

        async def follow():
            async with aclosing(client.follow(1)) as feed:
                async for batch in feed:
                    followed.extend((position, tx.id) for position, tx in batch.entries)
                    if len(followed) >= count:
                        return

        follower = asyncio.create_task(follow())
        futures = []
        for number in range(count):
            futures.append(await client.send(KEY.sign(committee, b"%d" % number)))
            if number % 20 == 19:
                await asyncio.sleep(0.005)
            if number == count // 4:
                await futures[0]
            if number == count // 2:
                os.kill(own_dev.pids[2], fault)
        outcomes = await asyncio.gather(*futures)
        await follower
        assert {type(outcome) for outcome in outcomes} == {Confirmed}
        preconfirmations = [outcome.preconfirmation for outcome in outcomes]
        assert followed == sorted(
            (preconfirmation.position, preconfirmation.id) for preconfirmation in preconfirmations
        )
        await client.wait_settled(preconfirmations[-1])


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
async def test_nothing_sent_in_bulk_is_lost_with_the_member_in_use(own_dev, fault):
    committee, futures, sent = own_dev.committee, [], []
    async with asyncio.timeout(TIMEOUT_S), Client(committee, Options(prefer=[2])) as client:
        for number in range(100):
            sent += [KEY.sign(committee, b"order") for _ in range(200)]
            futures.append(await client.send_all(sent[-200:]))
            if number == 50:
                await futures[0]
                os.kill(own_dev.pids[2], fault)
        outcomes = [each for chunk in await asyncio.gather(*futures) for each in chunk]
        assert [outcome.preconfirmation.id for outcome in outcomes] == [tx.id for tx in sent]
        unseen = {(each.preconfirmation.position, each.transaction.id) for each in outcomes}
        async with aclosing(client.follow(1)) as feed:
            while unseen:
                for position, tx in (await anext(feed)).entries:
                    unseen.remove((position, tx.id))


async def test_a_batch_that_is_slow_on_our_own_link_is_not_taken_for_silence(dev):
    async with Client(dev.committee, Options(certificate="final", prefer=[0])) as client:
        large = (await client.submit(KEY.sign(dev.committee, bytes(65_000)))).preconfirmation

    async def pipe(reader, writer):
        with closing(writer), suppress(OSError):
            while data := await reader.read(1_500):
                await asyncio.sleep(len(data) / 16_000)
                writer.write(data)

    async def relay(reader, writer):
        far = await asyncio.open_connection(
            "127.0.0.1", urlsplit(dev.committee.members[0].url).port
        )
        await asyncio.gather(pipe(reader, far[1]), pipe(far[0], writer))

    with closing(await asyncio.start_server(relay, "127.0.0.1")) as server:
        urls = dict.fromkeys(range(4), f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        # The batch takes 4 s, and each of its parts 1 s. A silence of 3 s would end the feed.
        client = Client(dev.committee, Options(member_urls=urls, silence_s=3, deadline_s=0))
        feed = client.follow(large.certified.header.height)
        async with asyncio.timeout(TIMEOUT_S), client, aclosing(feed):
            assert (large.position, large.transaction) in (await anext(feed)).entries


@needs_stand_in
async def test_forcing_needs_no_member(own_dev):
    for pid in own_dev.pids:
        os.kill(pid, signal.SIGKILL)
    committee = own_dev.committee
    async with asyncio.timeout(TIMEOUT_S), Client(committee, Options(deadline_s=1)) as client:
        transaction = KEY.sign(committee, b"withdraw")
        assert isinstance(await client.submit(transaction), Unknown)
        receipt = await client.force(transaction)
        assert isinstance(receipt, ForcedReceipt)
        while not isinstance(proof := await client.inclusion(transaction.id), ForcedProof):
            await asyncio.sleep(0.05)
        assert proof.position == receipt.position
