"""A merchant with the first committee file, after the ledger's leaked key has been retired."""

import asyncio
import hashlib
import struct
import time
from asyncio.subprocess import PIPE
from contextlib import AsyncExitStack
from unittest.mock import AsyncMock, patch

import pytest
from conftest import ROOT, needs_founders, needs_stand_in
from nacl.signing import SigningKey

from larkspur import Client, Committee, Invalid, Refusal, SenderKey, Transaction
from larkspur._catch_up import CatchUp
from larkspur._rpc import Server
from larkspur.v1.epochs_pb2 import ClosingsResponse
from larkspur.v1.ledger_pb2 import LedgerStatus

KEY = SenderKey.generate()
ROUND_TAG = b"\x11larkspur/round/v2"


def forged_round(leaked: SigningKey, first: Committee, closed_ms: int, forced: bytes) -> bytes:
    """Round 1, which forces only this id, and settles nothing."""
    header = first.network + struct.pack(">QQ32xI", 1, closed_ms, 1)
    header += hashlib.sha256(b"\0" + forced).digest() + bytes(124)
    return header + leaked.sign(ROUND_TAG + hashlib.sha256(ROUND_TAG + header).digest()).signature


def forged_slot(leaked: SigningKey, first: Committee, number: int, forced: bytes) -> bytes:
    """A forced proof of the second slot of that round."""
    root = hashlib.sha256(b"\1" + bytes(32) + hashlib.sha256(b"\0" + forced).digest()).digest()
    header = first.network + struct.pack(">QQ32xI", number, 1, 2) + root + bytes(124)
    signed = leaked.sign(ROUND_TAG + hashlib.sha256(ROUND_TAG + header).digest())
    return b"LKFP\2" + header + signed.signature + forced + struct.pack(">IB32x", 1, 1)


async def sell(till: Client, proof: bytes, paid: Transaction) -> None:
    await till.verify_payment(proof, sender=None, payload=paid.payload, transaction=paid.encoded)


@needs_founders
@needs_stand_in
async def test_an_online_check_takes_from_a_retired_key_only_what_the_ledger_confirms(own_dev):
    first, dir = own_dev.committee, own_dev.dir / "larkspur-dev"
    leaked = SigningKey(bytes.fromhex((dir / "ledger/ledger.key").read_text()))
    unpaid = KEY.sign(first, b"never sent")

    def forged(closed_ms: int) -> bytes:
        return b"LKFP\2" + forged_round(leaked, first, closed_ms, unpaid.id) + unpaid.id + bytes(5)

    async with asyncio.timeout(120), AsyncExitStack() as stack:

        def till() -> Client:
            """It learns nothing unprompted."""
            with patch.object(CatchUp, "_watch_ledger", AsyncMock()):
                stack.push_async_exit(client := Client(first))
            return client

        payer, running = await stack.enter_async_context(Client(first)), till()
        held = (await payer.submit(KEY.sign(first, b"before"))).preconfirmation
        true = (await payer.wait_settled(held)).encoded
        await sell(running, true, held.transaction)
        await payer.force(forced := KEY.sign(first, b"forced", ledger_only=True))
        in_slot = await payer.wait_settled(forced.id)
        arguments = ROOT / "sdk/replace-ledger-key.sh", dir, str(own_dev.ledger_pid)
        operator = await asyncio.create_subprocess_exec(*arguments, stdin=PIPE, stdout=PIPE)
        stack.push_async_callback(operator.wait)
        stack.callback(operator.stdin.close)
        assert await operator.stdout.readline() == b"replaced\n"
        # The ledger's last answer is good for a second.
        await asyncio.sleep(1)

        late, backdated = forged(int(time.time() * 1000) + 1000), forged(1)
        for client in (running, till()):
            with pytest.raises(Invalid, match="retired_key"):
                await sell(client, late, unpaid)
        with pytest.raises(Invalid, match="retired_key"):
            await till().verify(late)
        assert running.verifier.forced_proof(backdated).id == unpaid.id
        with pytest.raises((Invalid, Refusal), match=r"retired_key|not_found"):
            await sell(till(), backdated, unpaid)
        with pytest.raises((Invalid, Refusal), match=r"retired_key|not_found"):
            await till().verify(backdated)
        await sell(till(), true, held.transaction)

        await sell(till(), in_slot.encoded, forced)
        moved = forged_slot(leaked, first, in_slot.position.round, forced.id)
        assert running.verifier.forced_proof(moved).id == forced.id
        with pytest.raises(Invalid, match="retired_key"):
            await sell(till(), moved, forced)
        # For one that the committee has sequenced, a later slot is a true bound.
        bound = forged_slot(leaked, first, in_slot.position.round, held.id)
        await sell(till(), bound, held.transaction)

        # Whoever answers at the ledger's URL has no closing proof, so only the members show it.
        behind = patch.object(Server, "call_once", AsyncMock(return_value=ClosingsResponse()))
        unprobed = patch.object(CatchUp, "learn_from", AsyncMock())
        with behind, unprobed, pytest.raises(Invalid, match="retired_key"):
            await sell(till(), late, unpaid)

        # This one is told of no change before its paths come.
        later = (await payer.submit(KEY.sign(first, b"after"))).preconfirmation
        await payer.wait_settled(later)
        with patch.object(
            unaware := till(), "refresh_committees", AsyncMock(return_value=unaware.committees)
        ):
            assert all(await unaware.reanchor([later.encoded]))

        cut_short, whole = await payer.reanchor([true[:99], true])
        assert (cut_short, whole.id) == (None, held.id)

        status = LedgerStatus(final_round=forged_round(leaked, first, 1, unpaid.id))
        by_a_thief = patch.object(running, "_call_ledger", AsyncMock(return_value=status))
        with by_a_thief, pytest.raises(Refusal, match="catching_up"):
            await running.final_round()
