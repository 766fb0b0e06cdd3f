"""A holder's rules for restarts (Z9), against scripted ledgers."""

import asyncio
import time
from contextlib import AsyncExitStack
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from py_arkworks_bls12381 import G1Point, Scalar
from test_byzantine import answers, feeds, looks_up
from test_epochs import EPOCH_VERIFIERS, TRUSTED, epoch_vector
from test_following import (
    CHECKPOINT,
    DATA,
    END,
    ORDER,
    SIGNATURE,
    SIGNERS,
    client_of,
    gives,
    secret,
    streams,
)

from larkspur import NotYetKnown, Order, Position, Refusal, SafetyViolation, SenderKey, Wallet
from larkspur._crypto import SIG, tagged, tagged_hash
from larkspur._restart import Restarts
from larkspur.v1 import ledger_pb2

FIRST = EPOCH_VERIFIERS["1"]
HELD = FIRST.preconfirmation(epoch_vector("preconfirmations", "of the first epoch"))
# The least that `larkspur restart plan` chooses.
WINDOW_ROUNDS = 6
ROUND_MS = 720_000


def notice():
    committee, nonce = FIRST.committee, bytes(16)
    terms = committee.epoch.to_bytes(8) + committee.fingerprint + (2**63).to_bytes(8)
    terms += committee.parameters.max_lifetime_ms.to_bytes(8) + WINDOW_ROUNDS.to_bytes(4)
    terms += bytes(32)
    message = tagged(b"restart-approval", tagged_hash(b"restart", terms) + nonce)
    keys = [Ed25519PrivateKey.from_private_bytes(bytes([seed] * 32)) for seed in range(3)]
    approvals = (bytes([number]) + nonce + key.sign(message) for number, key in enumerate(keys))
    return b"LKRN\1" + terms + len(keys).to_bytes(4) + b"".join(approvals)


def stalled_ledger(monkeypatch):
    """Its first round has the notice, and one closes at each look. Gives the slots it takes."""
    monkeypatch.setattr("larkspur._restart._LOOK_EVERY_S", 0)
    newest, taken = 0, asyncio.Queue()

    def closed(number):
        settled = {"settled_head": Position(0, 0), "settled_log_time_ms": 0}
        return SimpleNamespace(round=number, closed_ms=number * ROUND_MS, **settled)

    async def final_round():
        nonlocal newest
        return closed(newest := min(newest + 1, WINDOW_ROUNDS))

    async def inbox(number):
        forced = [SimpleNamespace(payload=notice())] * (number == 1)
        return SimpleNamespace(round=closed(number), transactions=forced)

    async def force(transaction):
        taken.put_nowait((newest + 1, transaction))
        return SimpleNamespace(position=Position(newest + 1, 0))

    return Restarts(FIRST.committees, final_round, inbox, AsyncMock(), force), taken


async def test_a_wait_presents_in_time_in_the_shortest_window(monkeypatch):
    restarts, taken = stalled_ledger(monkeypatch)
    async with asyncio.timeout(60), restarts.minding(HELD):
        round, transaction = await taken.get()
    assert round == 4 and transaction.payload.endswith(HELD.encoded)


@pytest.mark.parametrize("code", ["expired", "clock_ahead", "read_only", "malformed"])
async def test_a_wait_presents_again_after_a_refusal(monkeypatch, code):
    restarts, taken = stalled_ledger(monkeypatch)
    force, refusals = restarts.force, [Refusal(code, "no")]

    async def refuse_once(transaction):
        if refusals:
            raise refusals.pop()
        return await force(transaction)

    restarts.force = refuse_once
    async with asyncio.timeout(10), restarts.minding(HELD):
        _, transaction = await taken.get()
    assert transaction.payload.endswith(HELD.encoded)


@pytest.mark.parametrize("error_ms", [-600_000, 600_000])
async def test_a_holder_whose_clock_is_wrong_can_present(monkeypatch, error_ms):
    restarts, taken = stalled_ledger(monkeypatch)
    force = restarts.force

    async def by_the_ledgers_clock(transaction):
        left_ms = transaction.expiry_ms - time.time_ns() // 1_000_000 - error_ms
        if not 0 <= left_ms <= FIRST.committee.parameters.max_lifetime_ms:
            raise Refusal("expired" if left_ms < 0 else "lifetime_too_long", "no")
        return await force(transaction)

    restarts.force = by_the_ledgers_clock
    await restarts.present(HELD)
    assert taken.qsize() == 1


async def test_a_wallet_that_waits_for_the_ledger_warns_of_a_window(monkeypatch, caplog):
    key = SenderKey.generate()
    async with AsyncExitStack() as stack, asyncio.timeout(60):
        client = await client_of(stack, FIRST.committee, {})
        client._restarts, _ = stalled_ledger(monkeypatch)
        client.force, client.fate = AsyncMock(), AsyncMock(return_value=NotYetKnown())
        order = Order(FIRST.committee.network, key.public, "rent", 10**13, b"pay")
        paying = asyncio.create_task(Wallet(client, key).force(order))
        stack.callback(paying.cancel)
        while "the committee is being restarted" not in caplog.text:
            assert not paying.done(), paying.result()
            await asyncio.sleep(0)


@pytest.mark.parametrize("has_ended", [False, True])
async def test_settle_takes_the_same_position_under_another_header_only_after_a_restart(has_ended):
    name = "of the first epoch, in a round of the third"
    settled = FIRST.settlement_proof(epoch_vector("settlement_proofs", name))
    genuine = epoch_vector("batches", "height 1")[:DATA]
    rival = bytearray(genuine)
    rival[CHECKPOINT] ^= 1
    digest = tagged_hash(b"header", bytes(rival[:END]))
    key = Scalar(sum(map(secret, SIGNERS[1])) % ORDER)
    rival[SIGNATURE:] = (G1Point.hash_to_curve(digest, SIG) * key).to_compressed_bytes()
    slot = settled.encoded[-44 - 1 - 32 * len(HELD.slot.path) :]
    held = FIRST.preconfirmation(HELD.encoded[:5] + rival + slot + b"\0")
    assert (held.id, held.position) == (settled.id, settled.position)

    final = settled.round.encoded
    ledger = answers("Status", ledger_pb2.LedgerStatus(final_round=final)) | feeds({1: genuine})
    ledger |= answers("Settle", ledger_pb2.SettleResponse(final_round=final, header_paths=[b"\0"]))
    ledger |= looks_up(ledger_pb2.Standing(settlement_proof=settled.encoded))
    ledger |= streams("Rounds", ledger_pb2.RoundsResponse(inbox=final))
    closings = [bytes.fromhex(TRUSTED["1_to_2"]["closing_proofs"])] * has_ended
    async with AsyncExitStack() as stack:
        services = {"Ledger": ledger, "Epochs": gives(closings)}
        client = await client_of(stack, FIRST.committee, services)
        if has_ended:
            assert await client.settle([held]) == [settled]
            # Its old height may settle between two of the questions.
            client._header_paths = AsyncMock(side_effect=[None, await client._header_paths([1])])
            assert await client.settle([held]) == [settled]
            return
        with pytest.raises(SafetyViolation) as caught:
            await client.settle([held])
    assert len(FIRST.evidence(caught.value.files[0]).culprits) > FIRST.committee.max_faulty
