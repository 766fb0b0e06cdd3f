"""The wallet against `larkspur dev`, whose log says how often each payment was made."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import aclosing
from dataclasses import replace
from hashlib import sha256
from pathlib import Path
from unittest.mock import AsyncMock
from urllib.request import ProxyHandler, build_opener

import pytest
from conftest import COMMITTEES, needs_stand_in, vector

from larkspur import (
    Cancelled,
    Client,
    Confirmed,
    DamagedWallet,
    Dead,
    Invalid,
    KeyReused,
    NotYetKnown,
    Paid,
    Refusal,
    Refused,
    SenderKey,
    SettlementProof,
    Unknown,
    Verifier,
    Wallet,
)
from larkspur._directory import Directory
from larkspur._identity import Identity
from larkspur._rpc import Server
from larkspur.v1.member_pb2 import MemberStatus

KEY = SenderKey(bytes([7] * 32))


class Crash(Exception):
    pass


async def crash(transaction):
    raise Crash(transaction)


class Faulty:
    """A client with another `submit`."""

    def __init__(self, client, submit, deadline_s):
        self._client, self.submit = client, submit
        self.options = replace(client.options, deadline_s=deadline_s)

    def __getattr__(self, name):
        return getattr(self._client, name)


class Story:
    def __init__(self, client, dir):
        self.client, self.dir, self.payload = client, dir, os.urandom(16).hex().encode()
        Wallet.create(dir)
        self.wallet = Wallet(client, KEY, dir)

    def faulty(self, submit, deadline_s=30, **options):
        return Wallet(Faulty(self.client, submit, deadline_s), KEY, self.dir, **options)

    def refusing(self, code, sends_on=False, **options):
        async def submit(transaction):
            if sends_on:
                await self.client.send(transaction)
            return Refused(transaction, Refusal(code, code))

        return self.faulty(submit, **options)

    async def in_log(self):
        last = (await self.client.submit(KEY.sign(self.client.committee, b""))).preconfirmation
        found = []
        async with aclosing(self.client.follow(self.first_height)) as feed:
            async for batch in feed:
                found += [tx for _, tx in batch.entries if tx.payload.startswith(self.payload)]
                if batch.header.end > last.position:
                    return found

    async def ends(self, kind, payment):
        """The log has just this payment, and its outcome needs no member any more."""
        assert isinstance(payment, kind)
        offline = self.faulty(crash)
        assert not offline.unfinished()
        again = await offline.pay("k", self.payload)
        assert isinstance(again, kind) and again == await offline.cancel("k")
        nobody = "http://127.0.0.1:0"
        first = self.client.committees.pinned
        members = tuple(replace(member, url=nobody) for member in first.members)
        async with Client(replace(first, members=members, ledger_url=nobody)) as restarted:
            assert await Wallet(restarted, KEY, self.dir).cancel("k") == again
        if kind is Paid:
            assert (self.dir / "epoch.1.json").read_bytes() == first.file
            await self.client.wait_settled(payment.transaction.id)
            assert again.transaction == payment.transaction
        assert await self.in_log() == ([payment.transaction] if kind is Paid else [])


@pytest.fixture
async def it(dev, tmp_path):
    async with Client(dev.committee) as client, aclosing(client.follow_headers()) as headers:
        story = Story(client, tmp_path / "wallet")
        story.first_height = (await anext(headers)).header.height
        yield story


async def test_many_callers_at_once_pay_once(it):
    calls = [Wallet(it.client, KEY, it.dir).pay("k", it.payload) for _ in range(30)]
    payments = await asyncio.gather(*calls)
    assert len({payment.transaction.id for payment in payments}) == 1
    await it.ends(Paid, payments[0])


async def test_a_call_gives_the_proof_that_another_caller_has_saved_meanwhile(it, monkeypatch):
    firsts = []

    async def overtaken(transaction):
        outcome = await it.client.submit(transaction)
        firsts.append(await it.wallet.cancel("k"))
        return outcome

    monkeypatch.setattr(Faulty, "wait_fate", lambda *_: asyncio.Future(), raising=False)
    assert [await it.faulty(overtaken, deadline_s=120).pay("k", it.payload)] == firsts


def test_a_forced_proof_gives_only_a_bound_on_a_payment_that_members_may_sequence():
    verifier, proof = Verifier(COMMITTEES["of_4"]), vector("forced_proofs", "the first slot")
    slot, paid = verifier.batch(vector("batches", "forced entries and a void slot")).entries[0]
    sale = verifier.payment(proof, sender=None, payload=paid.payload, transaction=paid.encoded)
    assert sale.position != slot and str(sale.position) == f"{slot} or earlier"


async def test_a_payment_whose_proof_is_damaged_is_listed_and_kept_again(it):
    damaged = bytearray((await it.wallet.pay("k", it.payload)).proof.encoded)
    damaged[100] ^= 1
    (it.dir / "6b.0.proof").write_bytes(damaged)
    assert it.wallet.unfinished() == {"k": it.payload}
    await it.ends(Paid, await it.wallet.pay("k", it.payload))


def test_a_transaction_does_not_keep_its_callers_buffer():
    signed = KEY.sign(COMMITTEES["of_4"], reused := bytearray(b"pay 5"))
    reused[-1:] = b"9"
    assert signed.payload == b"pay 5"


KILLED = """
import asyncio, os, signal, sys
from larkspur import Client, Committee, SenderKey, Wallet

class Killed(Client):
    async def submit(self, transaction):
        await super().submit(transaction)
        os.kill(os.getpid(), signal.SIGKILL)

    async def wait_fate(self, transaction):
        await asyncio.Future()

async def main():
    async with Killed(Committee.load("larkspur-dev/committee.json")) as client:
        await Wallet(client, SenderKey(bytes([7] * 32)), sys.argv[1]).pay("k", sys.argv[2].encode())

asyncio.run(main())
"""


async def test_processes_that_are_killed_when_the_answer_comes_pay_once(it, dev):
    command = sys.executable, "-c", KILLED, it.dir, it.payload
    for process in [await asyncio.create_subprocess_exec(*command, cwd=dev.dir) for _ in range(2)]:
        assert await process.wait() == -signal.SIGKILL
    assert it.wallet.unfinished() == {"k": it.payload}
    await it.ends(Paid, await it.wallet.pay("k", it.payload))


async def test_one_that_has_expired_unsent_is_replaced_once(it):
    with pytest.raises(Crash) as crashed:
        await it.faulty(crash, lifetime_ms=1).pay("k", it.payload)
    assert isinstance(await it.client.wait_fate(*crashed.value.args), Dead)
    payments = await asyncio.gather(*[it.wallet.pay("k", it.payload) for _ in range(3)])
    await it.ends(Paid, payments[0])


async def test_one_that_members_call_expired_is_not_replaced_if_it_settles(it):
    payment = await it.refusing("expired", sends_on=True).pay("k", it.payload)
    assert isinstance(payment.proof, SettlementProof)
    await it.ends(Paid, payment)


@needs_stand_in
async def test_one_that_members_call_expired_can_still_be_forced(it):
    wallet = it.refusing("expired", deadline_s=1.5)
    kept = await wallet.pay("k", it.payload)
    assert isinstance(kept, Unknown) and isinstance(await wallet.cancel("k"), Unknown)
    await it.client.force(kept.transaction)
    await it.ends(Paid, await it.wallet.cancel("k"))


@pytest.mark.parametrize("sends_on", [True, False])
async def test_cancelling_tells_whether_a_refused_payment_was_made(it, sends_on):
    wallet = it.refusing("token_expired", sends_on, lifetime_ms=60_000 if sends_on else 500)
    assert (await wallet.pay("k", it.payload)).last_refusal.code == "token_expired"
    await it.ends(Paid if sends_on else Cancelled, await it.wallet.cancel("k"))


async def test_a_payment_and_its_cancellation_agree(it):
    paid, cancelled = await asyncio.gather(it.wallet.pay("k", it.payload), it.wallet.cancel("k"))
    await it.ends(Cancelled if isinstance(cancelled, Cancelled) else Paid, paid)


@pytest.mark.parametrize("was_begun", [True, False])
@needs_stand_in
async def test_forcing_goes_on_with_the_same_payment(it, was_begun):
    if was_begun:
        await it.refusing("token_missing").pay("k", it.payload)
    paid = await it.faulty(crash).force("k", it.payload)
    assert paid.transaction.ledger_only != was_begun
    await it.ends(Paid, paid)


@needs_stand_in
async def test_a_payment_is_forced_before_it_expires_if_members_are_silent(it):
    wallet = it.faulty(lambda _: asyncio.Future(), deadline_s=120, lifetime_ms=8_000)
    await it.ends(Paid, await wallet.pay("k", it.payload))


async def test_a_wallet_is_made_only_when_asked_for_and_only_once(it):
    with pytest.raises(FileExistsError):
        Wallet.create(it.dir)
    it.dir.rename(it.dir.with_name("unmounted"))
    with pytest.raises(FileNotFoundError, match="holds no wallet"):
        Wallet(it.client, KEY, it.dir)
    it.dir.mkdir()
    with pytest.raises(FileNotFoundError, match="holds no wallet"):
        await it.wallet.pay("k", it.payload)


async def test_a_reused_key_or_a_damaged_file_sends_nothing(it):
    paid = await it.wallet.pay("k", it.payload)
    with pytest.raises(KeyReused):
        await it.wallet.pay("k", it.payload + b"0")
    with pytest.raises(KeyReused):
        await Wallet(it.client, SenderKey.generate(), it.dir).pay("k", it.payload)
    saved, whole = it.dir / "6b.0.lktx", paid.transaction.encoded
    for damaged in (b"", whole[:-1], whole[:50] + bytes([whole[50] ^ 1]) + whole[51:]):
        saved.write_bytes(damaged)
        for call in (it.wallet.pay("k", it.payload), it.wallet.cancel("k")):
            with pytest.raises(DamagedWallet):
                await call
    saved.write_bytes(whole)
    (it.dir / "torn.tmp").write_bytes(whole[:9])
    await it.ends(Paid, paid)
    (it.dir / "6b.0.proof").write_bytes(paid.proof.encoded[:9])
    assert (await it.wallet.pay("k", it.payload)).position == paid.position


async def test_a_key_is_only_text_and_two_keys_are_two_payments(it):
    for key in (None, 17, "", "é" * 51, "\ud800"):
        with pytest.raises(ValueError):
            await it.wallet.pay(key, b"x")
    keys = ("a", "A", "../a", "a\0", "é" * 50)
    payments = await asyncio.gather(*[it.wallet.pay(key, b"x") for key in keys])
    assert len({payment.transaction.id for payment in payments}) == len(keys)


async def test_a_transaction_and_its_names_are_synced_before_it_is_sent(it, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced.add(os.fstat(file).st_ino))
    # The second start cannot know whether the first got as far as syncing the names.
    for written in ([it.dir / "6b.0.lktx"], []):
        synced.clear()
        with pytest.raises(Crash):
            await it.faulty(crash).pay("k", it.payload)
        assert synced >= {path.stat().st_ino for path in (*written, it.dir, it.dir.parent)}


@needs_stand_in
async def test_a_till_takes_only_the_payment_that_it_expects(it, monkeypatch):
    # The ledger's proof must not come first, as only a pre-confirmation shows its transaction.
    monkeypatch.setattr(it.client, "wait_fate", lambda _: asyncio.Future())
    paid, other = await asyncio.gather(it.wallet.pay("a", b"pay 5"), it.wallet.pay("b", b"pay 5"))

    def check(proof, **change):
        expected = {"sender": KEY.public, "payload": b"pay 5"} | change
        return it.client.verifier.payment(proof.encoded, **expected)

    settled = await it.client.wait_settled(paid.transaction.id)
    assert check(paid.proof) == check(paid.proof, sender=None) == paid
    assert check(settled, transaction=paid.transaction.encoded).position == paid.position
    forced = KEY.sign(it.client.committee, b"pay 5")
    for why, proof, change in [
        ("another sender", paid.proof, {"sender": SenderKey.generate().public}),
        ("another payload", paid.proof, {"payload": b"pay 50"}),
        ("does not show", settled, {}),
        ("another transaction", settled, {"transaction": other.transaction.encoded}),
        ("malformed", await it.client.force(forced), {"transaction": forced.encoded}),
    ]:
        with pytest.raises(Invalid, match=why):
            check(proof, **change)


async def test_a_refusal_at_the_ledgers_address_does_not_end_the_sending(it):
    refused = asyncio.Event()

    async def wait_fate(_):
        refused.set()
        raise Refusal("unknown_path", "no such route")

    async def submit(transaction):
        await refused.wait()
        return await it.client.submit(transaction)

    client = Faulty(it.client, submit, deadline_s=120)
    client.wait_fate = wait_fate
    await it.ends(Paid, await Wallet(client, KEY, it.dir).pay("k", it.payload))


async def outcome(call, *arguments):
    async with asyncio.timeout(120):
        while isinstance(payment := await call(*arguments), Unknown):
            pass
    return payment


BACKUP = "rm -r w && cp -a old w"
# A snapshot of a volume brings back the very same files.
SNAPSHOT = "cat old/tally > w/tally; rm w/6b.* w/63.*"
# As after `cp -al`: the backup's tally is a hard link, and so has grown too.
LINKS = "ln -f w/tally old/tally && rm -r w && mv old w"
# Its files lose their times.
UNTIMED = "touch -d 2020-01-01 old/* && rm -r w && mv old w"


async def begin_search(client, key, dir):
    """Has a copy choose the time to search, which must outlast any lost attempt.

    Returns the file that says so, and where that time starts.
    """
    began_ms = time.time_ns() // 1_000_000
    copy = Wallet(Faulty(client, crash, 0.5), key, dir, lifetime_ms=1_000)
    while not any(dir.glob("copy.*")):
        assert isinstance(await copy.cancel("unused"), Unknown), "it did not search"
    (gap,) = dir.glob("copy.*")
    from_ms, until_ms = map(int, gap.read_text().split()[:2])
    assert until_ms >= began_ms + client.committees.pinned.parameters.max_lifetime_ms
    return gap, from_ms


async def shorten_search(client, dir, key=KEY):
    """Nothing is in flight, so the test need not wait for five minutes."""
    gap, from_ms = await begin_search(client, key, dir)
    write_line(gap, f"{from_ms} {time.time_ns() // 1_000_000 + 1_000}\n")


def write_line(file, line):
    file.write_text(line + sha256(line.encode()).hexdigest())


@pytest.mark.parametrize(
    ("was_used", "restore"),
    [(True, BACKUP), (False, BACKUP), (False, UNTIMED), (True, SNAPSHOT), (True, LINKS)],
)
async def test_an_old_copy_finds_in_the_log_what_it_lacks(it, tmp_path, was_used, restore):
    def shell(script):
        subprocess.run(["sh", "-c", script], cwd=tmp_path, check=True)

    shell("mkdir w && touch w/larkspur-wallet")
    wallet = Wallet(it.client, KEY, tmp_path / "w")
    if was_used:
        await outcome(wallet.pay, "first", b"1")
    shell("cp -a w old")
    paid, other = [(await outcome(wallet.pay, key, b"2")).transaction for key in "kc"]
    await asyncio.gather(*(it.client.submit(KEY.sign(it.client.committee, b"")) for _ in range(20)))
    shell(restore)
    await shorten_search(it.client, tmp_path / "w")
    copy = Wallet(it.client, KEY, tmp_path / "w", lifetime_ms=1_000)
    assert (await outcome(copy.pay, "k", b"2")).transaction == paid
    assert (await outcome(copy.cancel, "c")).transaction == other
    assert (await outcome(wallet.pay, "new", b"2")).transaction not in (paid, other)
    assert len(list(tmp_path.glob("w/found.*"))) <= 16, "each find costs two syncs"


@pytest.mark.parametrize("is_snapshot", [False, True])
async def test_one_senders_payments_hide_nothing_from_another(it, is_snapshot):
    other = SenderKey.generate()
    assert isinstance(await outcome(Wallet(it.client, other, it.dir).pay, "1", b"1"), Paid)
    dir = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    paid = [(await outcome(it.wallet.pay, key, b"1")).transaction for key in "kcd"]
    if is_snapshot:
        (it.dir / "tally").write_bytes((dir / "tally").read_bytes())
        for file in (dir := it.dir).glob("6?.*"):
            file.unlink()
    await shorten_search(it.client, dir, other)
    others = Wallet(it.client, other, dir)
    assert isinstance(cancelled := await outcome(others.cancel, "c"), Paid), "it was paid"
    with pytest.raises(KeyReused):
        await others.pay("k", b"1")
    for key in ("new 1", "new 2", "new 3"):
        assert isinstance(await outcome(others.pay, key, b"1"), Paid)
    again = [
        (await outcome(Wallet(it.client, KEY, dir).pay, key, b"1")).transaction for key in "kd"
    ]
    assert [again[0], cancelled.transaction, again[1]] == paid


async def test_tills_from_one_image_keep_their_own_payments(it):
    dir, other = Path(shutil.copytree(it.dir, f"{it.dir}-copy")), SenderKey.generate()
    paid = [(await outcome(it.wallet.pay, key, b"1")).transaction for key in "kcd"]
    await shorten_search(it.client, dir, other)
    second = Wallet(it.client, other, dir)
    assert await outcome(second.cancel, "c") == Cancelled()
    assert (await outcome(second.pay, "k", b"1")).transaction.sender == other.public
    assert (await outcome(Wallet(it.client, KEY, dir).pay, "d", b"1")).transaction == paid[2]


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="it was paid"))
async def test_known_issue_an_unused_backup_misses_another_senders_payments(it):
    dir, other = Path(shutil.copytree(it.dir, f"{it.dir}-copy")), SenderKey.generate()
    assert isinstance(await outcome(it.wallet.pay, "k", b"1"), Paid)
    await shorten_search(it.client, dir, other)
    assert await outcome(Wallet(it.client, other, dir).cancel, "k") != Cancelled(), "it was paid"


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="it was paid"))
async def test_known_issue_a_backup_without_keys_misses_another_senders_payments(it):
    assert isinstance(await outcome(it.wallet.pay, "1", b"1"), Paid)
    keys_files = shutil.ignore_patterns(f"{b'1'.hex()}.*")
    dir = Path(shutil.copytree(it.dir, f"{it.dir}-copy", ignore=keys_files))
    other = SenderKey.generate()
    assert isinstance(await outcome(it.wallet.pay, "k", b"1"), Paid)
    await shorten_search(it.client, dir, other)
    assert await outcome(Wallet(it.client, other, dir).cancel, "k") != Cancelled(), "it was paid"


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="another till's"))
async def test_known_issue_tills_from_a_used_wallet_take_each_others_payments(it):
    assert isinstance(await outcome(it.wallet.pay, "1", b"1"), Paid)
    dir, other = Path(shutil.copytree(it.dir, f"{it.dir}-copy")), SenderKey.generate()
    assert isinstance(await outcome(it.wallet.pay, "k", b"1"), Paid)
    await shorten_search(it.client, dir, other)
    assert await outcome(Wallet(it.client, other, dir).cancel, "k") == Cancelled(), "another till's"


async def test_a_stranger_who_copies_a_salt_takes_no_key(it):
    dir = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    with pytest.raises(Crash) as crashed:
        await it.faulty(crash).pay("k", b"1")
    (unsent,) = crashed.value.args
    fields = {"salt": unsent.salt, "expiry_ms": unsent.expiry_ms}
    sent = await it.client.submit(SenderKey.generate().sign(it.client.committee, b"1", **fields))
    assert isinstance(sent, Confirmed)
    await shorten_search(it.client, dir)
    assert await outcome(Wallet(it.client, KEY, dir).cancel, "k") == Cancelled()


async def test_an_attempt_that_a_copy_has_finished_does_not_shorten_its_search(it):
    made_ms = time.time() * 1000
    with pytest.raises(Crash):
        await it.faulty(crash).pay("k", b"1")
    dir = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    assert isinstance(await outcome(Wallet(it.client, KEY, dir).pay, "k", b"1"), Paid)
    _, from_ms = await begin_search(it.client, KEY, dir)
    assert from_ms <= made_ms - it.client.committee.parameters.max_lifetime_ms


async def test_damage_to_the_time_of_a_search_is_an_error(it):
    dir = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    gap, _ = await begin_search(it.client, KEY, dir)
    whole = gap.read_bytes()
    for damaged in (whole[:20], whole.replace(b" 1", b" 0")):
        gap.write_bytes(damaged)
        with pytest.raises(DamagedWallet):
            await Wallet(it.client, KEY, dir).cancel("k")


async def test_a_fast_clock_lengthens_a_search_by_a_lifetime_at_most(it, monkeypatch):
    monkeypatch.setattr("larkspur._wallet._now_ms", lambda: 10**14)
    gap, _ = await begin_search(it.client, KEY, Path(shutil.copytree(it.dir, f"{it.dir}-copy")))
    limit_ms = it.client.committee.parameters.max_lifetime_ms
    assert int(gap.read_text().split()[1]) < time.time() * 1000 + 3 * limit_ms


def test_callers_that_both_miss_the_tally_agree_on_one_origin(tmp_path, monkeypatch):
    Wallet.create(tmp_path)
    (tmp_path / "tally").unlink()
    identity, create, origins = Identity.read(Directory(tmp_path)), Directory.create, []

    def overtaken(*arguments):
        monkeypatch.setattr(Directory, "create", create)
        origins.append(identity.origin())
        return create(*arguments)

    monkeypatch.setattr(Directory, "create", overtaken)
    assert [origin := identity.origin()] == origins
    assert [it.name for it in tmp_path.glob("removed.*")] == [f"removed.{origin}"]


async def test_a_damaged_or_missing_identity_is_an_error(it):
    whole = (it.dir / "identity").read_bytes()
    for at in (0, whole.index(b" ") + 1):
        digit = b"2" if whole[at : at + 1] == b"1" else b"1"
        (it.dir / "identity").write_bytes(whole[:at] + digit + whole[at + 1 :])
        with pytest.raises(DamagedWallet):
            await it.wallet.cancel("k")
    (it.dir / "identity").unlink()
    with pytest.raises(DamagedWallet):
        await it.wallet.cancel("k")


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="it was paid"))
async def test_known_issue_a_standby_that_has_searched_misses_later_payments(it):
    dir = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    standby = Wallet(it.client, KEY, dir)
    await shorten_search(it.client, dir)
    assert await outcome(standby.cancel, "drill") == Cancelled()
    with pytest.MonkeyPatch.context() as first_machine:
        first_machine.setenv("XDG_STATE_HOME", f"{it.dir}-state")
        assert isinstance(await outcome(it.wallet.pay, "k", b"1"), Paid)
    assert await standby.cancel("k") != Cancelled(), "it was paid"


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="it was paid"))
async def test_known_issue_a_copy_misses_what_the_last_release_paid(it):
    copy = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    # 0.2.0 writes an attempt with a random salt.
    Path(it.dir, "6b.0.lktx").write_bytes(KEY.sign(it.client.committee, it.payload).encoded)
    assert isinstance(await outcome(it.wallet.pay, "k", it.payload), Paid)
    await shorten_search(it.client, copy)
    assert isinstance(await outcome(Wallet(it.client, KEY, copy).cancel, "k"), Paid), "it was paid"


def certified_height(url: str) -> int:
    with build_opener(ProxyHandler({})).open(f"{url}/v1/status", timeout=60) as answer:
        certified = json.load(answer)["certified"]
    return int(certified["height"]) if certified else 0


async def test_a_copy_takes_the_time_and_the_greatest_lifetime_from_the_network(
    it, dev, monkeypatch
):
    # On a changed network, that is more than the first committee file allows.
    newest = (await it.client.refresh_committees()).newest
    limit_ms = newest.parameters.max_lifetime_ms
    sent = await it.client.submit(KEY.sign(it.client.committee, b""))
    # The copy goes by statuses, which show a batch only some time after it is confirmed.
    height = sent.preconfirmation.certified.header.height
    async with asyncio.timeout(60):
        for member in newest.members:
            while await asyncio.to_thread(certified_height, member.url) < height:
                await asyncio.sleep(0.02)
    monkeypatch.setattr("larkspur._wallet._now_ms", lambda: time.time_ns() // 1_000_000 - 600_000)
    dir = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    async with Client(dev.committee) as client:
        while not (gaps := list(dir.glob("copy.*"))):
            await Wallet(Faulty(client, crash, 0.5), KEY, dir).cancel("k")
    until_ms = int(gaps[0].read_text().split()[1])
    assert until_ms >= sent.preconfirmation.certified.header.log_time_ms + limit_ms


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="ends too early"))
async def test_known_issue_a_copy_with_a_slow_clock_ends_its_search_too_early(it, monkeypatch):
    limit_ms = (await it.client.refresh_committees()).newest.parameters.max_lifetime_ms
    call, shown = Server.call, {}

    async def lag(*arguments, **options):
        """Every status shows the header that the first one did."""
        answer = await call(*arguments, **options)
        if isinstance(answer, MemberStatus) and answer.certified_header:
            answer.certified_header = shown.setdefault("header", answer.certified_header)
        return answer

    monkeypatch.setattr(Server, "call", lag)
    async with asyncio.timeout(120):
        shown_ms = confirmed_ms = await it.client._present_ms()
        while confirmed_ms <= shown_ms:
            sent = await it.client.submit(KEY.sign(it.client.committee, b""))
            confirmed_ms = sent.preconfirmation.certified.header.log_time_ms
        monkeypatch.setattr("larkspur._wallet._now_ms", lambda: shown_ms - 600_000)
        dir = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
        while not (gaps := list(dir.glob("copy.*"))):
            await Wallet(Faulty(it.client, crash, 0.5), KEY, dir).cancel("k")
    until_ms = int(gaps[0].read_text().split()[1])
    assert until_ms >= confirmed_ms + limit_ms, "the search ends too early"


async def test_a_payment_before_the_tally_is_removed_does_not_shorten_the_search(it):
    made_ms = time.time() * 1000
    assert isinstance(await outcome(it.wallet.pay, "k", b"1"), Paid)
    (it.dir / "tally").unlink()
    _, from_ms = await begin_search(it.client, KEY, it.dir)
    assert from_ms <= made_ms - it.client.committee.parameters.max_lifetime_ms


async def test_a_payment_by_the_last_release_does_not_shorten_the_search(it):
    made_ms, copy = time.time() * 1000, Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    # 0.2.0 writes an attempt with a random salt, and does not search first.
    (copy / "6b.0.lktx").write_bytes(KEY.sign(it.client.committee, b"1").encoded)
    assert isinstance(await outcome(Wallet(it.client, KEY, copy).pay, "k", b"1"), Paid)
    _, from_ms = await begin_search(it.client, KEY, copy)
    assert from_ms <= made_ms - it.client.committee.parameters.max_lifetime_ms


def date_identity(dir, made_ms):
    """Returns the wallet's id."""
    id, _, origin, *_ = (dir / "identity").read_text().split()
    write_line(dir / "identity", f"{id} {made_ms} {origin}\n")
    return id


async def test_a_wallet_that_was_made_by_a_fast_clock_searches_from_its_last_payment(it):
    id, unused = date_identity(it.dir, 10**14), Path(shutil.copytree(it.dir, f"{it.dir}-unused"))
    assert (await begin_search(it.client, KEY, unused))[1] == 0
    assert isinstance(await outcome(it.wallet.pay, "k", b"1"), Paid)
    # As if it had been paid long ago. The salt is that of rule 8.
    texts = (f"{id}k", f"{KEY.public.hex()} {10**9} {id}")
    of_key, mask = (int.from_bytes(sha256(text.encode()).digest()[:8]) for text in texts)
    old = KEY.sign(it.client.committee, b"1", expiry_ms=10**9, salt=of_key & ~0xFFF ^ mask)
    (it.dir / "6b.0.lktx").write_bytes(old.encoded)
    _, from_ms = await begin_search(it.client, KEY, Path(shutil.copytree(it.dir, f"{it.dir}-copy")))
    assert from_ms == 10**9 - it.client.committee.parameters.max_lifetime_ms


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="begins too late"))
async def test_known_issue_an_unused_wallet_of_a_fast_clock_searches_too_little(it, monkeypatch):
    hour_ms, now_ms = 3_600_000, time.time_ns() // 1_000_000
    date_identity(it.dir, now_ms + hour_ms)
    dir = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    paid = await outcome(it.wallet.pay, "k", b"1")
    # It is restored two hours later.
    monkeypatch.setattr(it.client, "_present_ms", AsyncMock(return_value=now_ms + 2 * hour_ms))
    _, from_ms = await begin_search(it.client, KEY, dir)
    assert from_ms <= paid.transaction.expiry_ms, "the search begins too late"


async def test_a_large_copy_stops_reading_its_attempts_at_the_deadline(it, monkeypatch):
    dir, read = Path(shutil.copytree(it.dir, f"{it.dir}-copy")), []
    for number in range(500):
        for suffix in ("lktx", "proof"):
            (dir / f"{str(number).encode().hex()}.0.{suffix}").touch()
    monkeypatch.setattr(
        Path, "read_bytes", lambda file, real=Path.read_bytes: read.append(file) or real(file)
    )
    wallet = Wallet(it.client, KEY, dir)
    await wallet._gap("copy", Identity.read(wallet._files), deadline=0)
    assert len(read) < 200


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="it was paid"))
async def test_known_issue_without_its_note_a_wallet_misses_a_snapshot(it, monkeypatch):
    # No directory can be made under a file.
    monkeypatch.setenv("XDG_STATE_HOME", str(it.dir / "identity"))
    assert isinstance(await outcome(it.wallet.pay, "k", b"1"), Paid)
    (it.dir / "tally").write_bytes(b"")
    for file in it.dir.glob("6b.*"):
        file.unlink()
    assert await it.wallet.cancel("k") != Cancelled(), "it was paid"


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="it was paid"))
async def test_known_issue_a_second_restore_brings_back_a_cancellation(it):
    newer = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    # Only the newer backup has the cancellation, and the older one has paid since.
    (newer / "6b.0.lktx").write_bytes(b"cancelled\n")
    assert isinstance(await outcome(it.wallet.pay, "k", b"1"), Paid)
    await shorten_search(it.client, newer)
    assert isinstance(await outcome(Wallet(it.client, KEY, newer).cancel, "k"), Paid), "it was paid"


async def test_damage_to_what_a_search_has_found_is_an_error(it):
    dir = Path(shutil.copytree(it.dir, f"{it.dir}-copy"))
    assert isinstance(await outcome(it.wallet.pay, "k", b"1"), Paid)
    await shorten_search(it.client, dir)
    copy = Wallet(it.client, KEY, dir)
    assert await outcome(copy.cancel, "other") == Cancelled()
    found = {file: file.read_bytes() for file in dir.glob("found.*")}
    for damage in (lambda _: b"", lambda it: bytes(len(it)), lambda it: it.replace(b" ", b"!")):
        for file, whole in found.items():
            file.write_bytes(damage(whole))
        with pytest.raises(DamagedWallet):
            await copy.cancel("k")


async def test_the_placeholder_of_a_copy_is_never_dead(it):
    copy = Wallet(Faulty(it.client, crash, 0.1), KEY, shutil.copytree(it.dir, f"{it.dir}-copy"))
    await it.client.wait_settled((await outcome(it.wallet.pay, "k", b"1")).transaction.id)
    placeholder = (await copy.pay("k", b"1")).transaction
    assert await it.client.fate(placeholder) == NotYetKnown()
    assert isinstance(await it.client.submit(placeholder), Refused)
    with pytest.raises(Refusal, match="wallet"):
        await it.client.wait_fate(placeholder)


async def test_a_copy_elsewhere_signs_nothing_until_it_has_searched_or_is_vouched_for(it):
    copy = Wallet(Faulty(it.client, crash, 0.1), KEY, shutil.copytree(it.dir, f"{it.dir}-copy"))
    for payment in (await copy.pay("k", it.payload), await copy.cancel("k")):
        assert isinstance(payment, Unknown) and payment.last_refusal.code == "catching_up"
    Path(f"{it.dir}-copy", payment.last_refusal.message.split("`")[-2]).touch()
    assert await copy.cancel("k") == Cancelled()


async def test_a_new_process_signs_with_any_lifetime_that_the_network_allows(it, dev):
    # On a changed network, that is more than the first committee file allows.
    lifetime_ms = (await it.client.refresh_committees()).newest.parameters.max_lifetime_ms * 3 // 4
    client = Client(dev.committee)
    wallet = Wallet(client, KEY, it.dir, lifetime_ms=lifetime_ms)
    async with client:
        await it.ends(Paid, await outcome(wallet.pay, "k", it.payload))
