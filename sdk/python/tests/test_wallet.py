"""The wallet against `larkspur dev`, whose log says how often each order was paid."""

import asyncio
import os
import signal
import sys
import time
from contextlib import aclosing, suppress
from dataclasses import replace
from hashlib import sha512
from types import SimpleNamespace

import pytest
from conftest import COMMITTEES, needs_stand_in, vector
from nacl import bindings

import larkspur
from larkspur import (
    Client,
    Confirmed,
    Invalid,
    Lapsed,
    Order,
    Paid,
    Refusal,
    Refused,
    RemoteKey,
    SenderKey,
    SettlementProof,
    Unknown,
    UnknownPayment,
    Verifier,
    Wallet,
)

KEY = SenderKey(bytes([7] * 32))
HOUR_MS = 3_600_000


def now_ms():
    return time.time_ns() // 1_000_000


async def silent(*_):
    await asyncio.Future()


async def never(*_, **__):
    raise AssertionError("it must not be called")


class Faulty:
    """A client with another `submit`, and perhaps other calls."""

    def __init__(self, client, submit, deadline_s=120, **calls):
        self._client, self.submit = client, submit
        self.options = replace(client.options, deadline_s=deadline_s)
        vars(self).update(calls)

    async def send(self, transaction, deadline_s):
        async def outcome():
            with suppress(TimeoutError):
                return await asyncio.wait_for(self.submit(transaction), deadline_s)
            return Unknown(transaction, None)

        return asyncio.ensure_future(outcome())

    def __getattr__(self, name):
        return getattr(self._client, name)


class Story:
    def __init__(self, client, first_height):
        self.client, self.first_height = client, first_height
        self.payload = os.urandom(16).hex().encode()
        self.wallet = self.faulty(client.submit)

    def order(self, in_ms=200_000, **schedule):
        network = self.client.committee.network
        return Order(network, KEY.public, "k", now_ms() + in_ms, self.payload, **schedule)

    def faulty(self, submit, key=KEY, **changes):
        return Wallet(Faulty(self.client, submit, **changes), key)

    def refusing(self, code, sends_on=False, **changes):
        async def submit(transaction):
            if sends_on:
                await self.client.send(transaction)
            return Refused(transaction, Refusal(code, code))

        return self.faulty(submit, **changes)

    async def in_log(self):
        """The id at each position that has this story's payload."""
        last = (await self.client.submit(KEY.sign(self.client.committee, b""))).preconfirmation
        found = []
        async with aclosing(self.client.follow(self.first_height)) as feed:
            async for batch in feed:
                found += [tx.id for _, tx in batch.entries if tx.payload.startswith(self.payload)]
                if batch.header.end > last.position:
                    return found

    async def is_paid_once(self, order, *payments, attempt=0):
        """Each caller was told so, the log has just that attempt, and a new wallet agrees."""
        id = order.attempt_id(attempt)
        await self.client.wait_settled(id)
        for it in (*payments, await self.faulty(never).outcome(order)):
            assert isinstance(it, Paid) and it.transaction.id == id
        assert await self.in_log() == [id]


@pytest.fixture
async def it(dev):
    async with Client(dev.committee) as client, aclosing(client.follow_headers()) as headers:
        yield Story(client, (await anext(headers)).header.height)


async def test_copies_that_pay_at_once_or_later_pay_once(it):
    saved = it.order(tries=24).encoded

    async def copy():
        async with Client(it.client.committees.pinned) as client:
            return await Wallet(client, KEY).pay(Order.decode(saved))

    payments = await asyncio.gather(*[copy() for _ in range(8)])
    await it.is_paid_once(Order.decode(saved), *payments, await copy())


async def test_a_copy_from_before_the_payment_finds_it_after_its_attempt_has_expired(it):
    await it.client.submit(KEY.sign(it.client.committee, b"connect"))
    order = it.order(8_000, tries=3, step_ms=200_000)
    paid = await it.wallet.pay(order)
    await it.client.wait_fate(KEY.sign(it.client.committee, b"", expiry_ms=order.deadline_ms))
    await it.is_paid_once(order, paid, await it.faulty(it.client.submit).pay(order))


async def test_a_standby_that_was_asked_in_a_drill_sees_a_later_payment(it):
    order, standby = it.order(), it.faulty(it.client.submit)
    assert isinstance(await standby.outcome(order), UnknownPayment)
    assert await it.in_log() == []
    paid = await it.wallet.pay(order)
    await it.is_paid_once(order, paid, await standby.pay(order))


@pytest.mark.parametrize("error_s", [8 * 3600, -600], ids=["fast", "slow"])
async def test_a_copy_with_a_wrong_clock_pays_the_same_attempt(it, monkeypatch, error_s):
    order = it.order(-1_000, tries=24, step_ms=200_000)
    with monkeypatch.context() as patch:
        clock = SimpleNamespace(time=lambda: time.time() + error_s, monotonic=time.monotonic)
        patch.setattr("larkspur._wallet.time", clock)
        first = await it.faulty(it.client.submit).pay(order)
    await it.is_paid_once(order, first, await it.wallet.pay(order), attempt=1)


async def test_tills_that_use_one_name_do_not_take_each_others_payments(it):
    other, ours = SenderKey.generate(), it.order()
    theirs = replace(ours, sender=other.public)
    later, larger = replace(ours, deadline_ms=ours.deadline_ms + 1), replace(ours, name="K")
    till = it.faulty(it.client.submit, other)
    paid = [await it.wallet.pay(ours)]
    for wallet, order in ((till, theirs), (it.wallet, later), (it.wallet, larger)):
        assert isinstance(await wallet.outcome(order), UnknownPayment)
        paid.append(await wallet.pay(order))
    for call in (till.pay, till.force, till.outcome):
        with pytest.raises(ValueError, match="another sender's"):
            await call(ours)
    with pytest.raises(Invalid, match="wrong_network"):
        await it.wallet.pay(replace(ours, network=b"another1"))
    await it.client.wait_settled(paid[-1].transaction.id)
    assert await it.in_log() == [each.transaction.id for each in paid]


async def test_a_lapse_is_proved_and_is_never_remembered_against_more_tries(it):
    order = it.order(-1_000, step_ms=200_000)
    assert await it.wallet.pay(order) == await it.faulty(never).outcome(order) == Lapsed()
    longer = replace(order, tries=2)
    assert isinstance(await it.wallet.outcome(longer), UnknownPayment)
    assert await it.in_log() == []
    paid = await it.faulty(it.client.submit).pay(longer)
    await it.is_paid_once(longer, paid, await it.wallet.pay(longer), attempt=1)


async def test_late_callers_agree_on_one_attempt_and_ask_about_dead_ones_only_once(it):
    order = it.order(100_000 - 3 * 200_000, tries=24, step_ms=200_000)
    wallets = [it.faulty(it.client.submit) for _ in range(4)]
    payments = await asyncio.gather(*[wallet.pay(order) for wallet in wallets])
    wallets[0]._client.fate = never
    await it.is_paid_once(order, *payments, await wallets[0].pay(order), attempt=3)


async def test_an_early_call_says_when_to_call_again(it):
    limit_ms = (await it.client.refresh_committees()).newest.parameters.max_lifetime_ms
    order = it.order(-1_000, tries=2)
    async with asyncio.timeout(100):
        early = await it.faulty(it.client.submit, deadline_s=1_000).pay(order)
    assert isinstance(early, Unknown) and early.last_refusal.code == "lifetime_too_long"
    assert early.retry_at_ms == order.deadline_ms + HOUR_MS - limit_ms
    soon = it.order(limit_ms + 3_000)
    await it.is_paid_once(soon, await it.wallet.pay(soon))


KILLED = """
import asyncio, os, signal, sys
from larkspur import Client, Committee, Order, SenderKey, Wallet

class Killed(Client):
    async def send(self, transaction, **_):
        await (await super().send(transaction))
        os.kill(os.getpid(), signal.SIGKILL)

async def main():
    async with Killed(Committee.load("larkspur-dev/committee.json")) as client:
        await Wallet(client, SenderKey(bytes([7] * 32))).pay(Order.decode(bytes.fromhex(sys.argv[1])))

asyncio.run(main())
"""  # noqa: E501


async def test_processes_that_are_killed_when_the_answer_comes_pay_once(it, dev):
    order = it.order(tries=24)
    command = sys.executable, "-c", KILLED, order.encoded.hex()
    for process in [await asyncio.create_subprocess_exec(*command, cwd=dev.dir) for _ in range(2)]:
        assert await process.wait() == -signal.SIGKILL
    await it.is_paid_once(order, await it.wallet.pay(order))


async def test_an_attempt_that_members_call_expired_has_no_successor_if_it_settles(it):
    order = it.order(tries=2, step_ms=1_000)
    payment = await it.refusing("expired", sends_on=True, force=silent).pay(order)
    assert isinstance(payment.proof, SettlementProof)
    await it.is_paid_once(order, payment)


@needs_stand_in
async def test_an_attempt_that_members_call_expired_can_still_be_forced(it):
    order = it.order(tries=2, step_ms=1_000)
    kept = await it.refusing("expired", deadline_s=1.5).pay(order)
    assert kept.last_refusal.code == "expired"
    await it.is_paid_once(order, await it.faulty(never).force(order))


@pytest.mark.parametrize("sends_on", [True, False])
async def test_the_outcome_tells_whether_a_refused_order_was_paid(it, sends_on):
    order = it.order(60_000 if sends_on else 500)
    unheard = it.refusing("token_expired", sends_on, fate=silent, lookup=silent, deadline_s=2)
    refused = await unheard.pay(order)
    assert refused.last_refusal.code == "token_expired"
    async with asyncio.timeout(120):
        while isinstance(payment := await it.faulty(never).outcome(order), Unknown):
            await asyncio.sleep(0.1)
    if sends_on:
        await it.is_paid_once(order, payment)
    else:
        assert payment == Lapsed() and await it.in_log() == []


async def test_a_paid_order_is_paid_although_its_submission_is_now_refused_for_good(it):
    paid = await it.wallet.pay(order := it.order())
    again = await it.refusing("token_expired", fate=silent).pay(order)
    await it.is_paid_once(order, paid, again)


async def test_the_outcome_needs_only_the_members_or_only_the_ledger(it):
    paid = await it.wallet.pay(order := it.order())
    await it.client.wait_settled(paid.transaction.id)
    answers = [
        await it.faulty(never, **{gone: silent}).outcome(order) for gone in ("fate", "lookup")
    ]
    await it.is_paid_once(order, *answers)


@needs_stand_in
async def test_an_order_is_forced_before_it_expires_if_members_are_silent(it):
    order = it.order(8_000)
    await it.is_paid_once(order, await it.faulty(silent).pay(order))


@needs_stand_in
async def test_one_members_refusal_does_not_stop_the_forcing(it):
    async def send(transaction, deadline_s):
        lie = Unknown(transaction, Refusal("token_expired", "says one member"))
        return asyncio.ensure_future(asyncio.sleep(deadline_s, lie))

    await it.is_paid_once(order := it.order(8_000), await it.faulty(silent, send=send).pay(order))


@needs_stand_in
async def test_a_ledger_only_order_goes_on_to_its_next_attempt_with_no_member(it):
    order = it.order(-1_000, tries=2, step_ms=200_000, ledger_only=True)
    await it.is_paid_once(order, await it.faulty(never).pay(order), attempt=1)


async def test_a_refusal_at_the_ledgers_address_does_not_end_the_sending(it):
    refused, answers = asyncio.Event(), [Refusal("overloaded", "")]

    async def fate(_):
        refused.set()
        raise Refusal("unknown_path", "no such route")

    async def submit(transaction):
        if answers:
            return Refused(transaction, answers.pop())
        await refused.wait()
        return await it.client.submit(transaction)

    await it.is_paid_once(order := it.order(), await it.faulty(submit, fate=fate).pay(order))


async def test_open_orders_take_turns_at_the_ledger(it):
    asking, most = set(), 0

    async def fate(transaction):
        nonlocal most
        asking.add(transaction.id)
        most = max(most, len(asking))
        await asyncio.sleep(0.01)
        asking.remove(transaction.id)
        return larkspur.NotYetKnown()

    async def lookup(_):
        return None

    wallet, order = it.faulty(never, fate=fate, lookup=lookup), it.order()
    await asyncio.gather(*[wallet.outcome(replace(order, name=f"{n}")) for n in range(200)])
    assert most == 32


async def test_a_payload_over_the_limit_is_refused_at_once_and_one_within_a_raised_limit_paid(it):
    limit = (await it.client.refresh_committees()).newest.parameters.max_payload_bytes
    order = replace(it.order(), payload=it.payload.ljust(100_000))
    async with Client(it.client.committees.pinned) as new:
        payment = await Wallet(new, KEY).pay(order)
    if limit > 100_000:
        await it.is_paid_once(order, payment)
    else:
        assert payment.last_refusal.code == "oversized"


async def sign_at_random(message):
    """Ed25519 with a random nonce, as some HSMs sign."""
    secret = bytearray(sha512(KEY.seed).digest()[:32])
    secret[0], secret[31] = secret[0] & 248, secret[31] & 127 | 64
    reduce = bindings.crypto_core_ed25519_scalar_reduce
    point = bindings.crypto_scalarmult_ed25519_base_noclamp(nonce := reduce(os.urandom(64)))
    challenge = reduce(sha512(point + KEY.public + message).digest())
    product = bindings.crypto_core_ed25519_scalar_mul(challenge, reduce(bytes(secret) + bytes(32)))
    await asyncio.sleep(nonce[0] / 25_000)
    return point + bindings.crypto_core_ed25519_scalar_add(nonce, product)


async def test_a_remote_key_whose_signatures_differ_each_time_pays_once(it):
    order, key = it.order(), RemoteKey(KEY.public, sign_at_random)
    calls = [it.faulty(it.client.submit, key).pay(order) for _ in range(4)]
    if not it.client.committee.contract:
        calls.append(it.faulty(never, key).force(order))
    payments = await asyncio.gather(*calls)
    assert len({each.transaction.signature for each in payments}) == len(calls)
    await it.is_paid_once(order, *payments)
    for paid in payments:
        expected = {"sender": KEY.public, "payload": it.payload}
        shown = paid.transaction.encoded
        await it.client.verify_payment(paid.proof.encoded, transaction=shown, **expected)


async def test_a_remote_key_that_fails_or_is_another_sends_nothing(it):
    async def denied(_):
        raise PermissionError("no access")

    async def short(_):
        return b"0"

    other = SenderKey.generate().public
    for public, sign, error in [
        (KEY.public, denied, PermissionError),
        (KEY.public, silent, TimeoutError),
        (KEY.public, short, Invalid),
        (other, sign_at_random, Invalid),
    ]:
        wallet = it.faulty(never, RemoteKey(public, sign), deadline_s=0.1 if sign is silent else 60)
        with pytest.raises(error):
            await wallet.pay(replace(it.order(), sender=public))


async def test_a_stream_keeps_its_order_although_signatures_come_in_another(it):
    stream = it.client.stream(key := RemoteKey(KEY.public, sign_at_random))
    signed = await asyncio.gather(*[stream.sign_async(it.payload + bytes([n])) for n in range(50)])
    assert [each.after for each in signed[1:]] == [each.id for each in signed[:-1]]
    outcomes = await asyncio.gather(*[await stream.send(each) for each in signed])
    assert all(isinstance(each, Confirmed) for each in outcomes)
    assert await it.in_log() == [each.id for each in signed]
    assert isinstance(await it.client.submit(await key.sign(it.client.committee, b"")), Confirmed)
    with pytest.raises(TypeError, match="sign_async"):
        stream.sign(b"")


async def test_an_older_program_is_told_how_to_upgrade(it):
    for call in (lambda: Wallet.create("wallet"), lambda: Wallet(it.client, KEY, "wallet")):
        with pytest.raises(TypeError, match="larkspur wallet export"):
            call()
    for call in (it.wallet.pay, it.wallet.force):
        with pytest.raises(TypeError, match="larkspur wallet export"):
            await call("order 17", b"5")
    with pytest.raises(ImportError, match="larkspur wallet export"):
        from larkspur import Cancelled  # noqa: F401


def test_a_forced_proof_gives_only_a_bound_on_a_payment_that_members_may_sequence():
    verifier, proof = Verifier(COMMITTEES["of_4"]), vector("forced_proofs", "the first slot")
    slot, paid = verifier.batch(vector("batches", "forced entries and a void slot")).entries[0]
    sale = verifier.payment(proof, sender=None, payload=paid.payload, transaction=paid.encoded)
    assert sale.position != slot and str(sale.position) == f"{slot} or earlier"


def test_a_transaction_does_not_keep_its_callers_buffer():
    signed = KEY.sign(COMMITTEES["of_4"], reused := bytearray(b"pay 5"))
    reused[-1:] = b"9"
    assert signed.payload == b"pay 5"


def test_signing_refuses_a_value_of_the_wrong_type():
    for payload, options in [("5", {}), (5, {}), (b"", {"expiry_ms": 1.5}), (b"", {"salt": "1"})]:
        with pytest.raises(TypeError):
            KEY.sign(COMMITTEES["of_4"], payload, **options)
    with pytest.raises(ValueError):
        KEY.sign(COMMITTEES["of_4"], b"", expiry_ms=-1)
    with pytest.raises(TypeError):
        SenderKey("7" * 32)


@needs_stand_in
async def test_a_till_takes_only_the_payment_that_it_expects(it):
    # The ledger's proof must not come first, as only a pre-confirmation shows its transaction.
    wallet, order = it.faulty(it.client.submit, fate=silent), replace(it.order(), payload=b"pay 5")
    paid, other = await asyncio.gather(wallet.pay(order), wallet.pay(replace(order, name="b")))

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
