"""The client while a real ledger moves to an ML-DSA key."""

import asyncio
from asyncio.subprocess import PIPE
from contextlib import AsyncExitStack, aclosing
from unittest.mock import AsyncMock, patch

import pytest
from conftest import ROOT, needs_founders, needs_stand_in

from larkspur import Client, Committee, Invalid, SenderKey, Verifier
from larkspur._catch_up import CatchUp

KEY = SenderKey.generate()
TIMEOUT_S = 120


async def settled(client, payload):
    held = (await client.submit(KEY.sign(client.committee, payload))).preconfirmation
    return held, await client.wait_settled(held)


@needs_founders
@needs_stand_in
async def test_the_first_file_follows_a_new_key_and_the_newest_takes_only_reanchored_proofs(
    own_dev,
):
    dir = own_dev.dir / "larkspur-dev"
    async with asyncio.timeout(TIMEOUT_S), Client(own_dev.committee) as client:
        held, old = await settled(client, b"before")
        operator = await asyncio.create_subprocess_exec(
            ROOT / "sdk/replace-ledger-key.sh",
            dir,
            str(own_dev.ledger_pid),
            stdin=PIPE,
            stdout=PIPE,
        )
        try:
            assert await operator.stdout.readline() == b"replaced\n"
            newest = Committee.load(dir / "newest.json")
            strict = Verifier(newest)
            later, _ = await settled(client, b"after")
            [joined] = await client.settle([later])
            assert strict.settlement_proof(joined.encoded).position == later.position
            forced = await client.force(KEY.sign(client.committee, b"forced"))
            assert strict.forced_receipt(forced.encoded) == forced
            assert client.committee.ledger_key_number == 1
            assert client.verifier.settlement_proof(old.encoded) == old

            with pytest.raises(Invalid, match="retired_key"):
                strict.settlement_proof(old.encoded)
            forged = old.encoded.replace(old.id, bytes(40))
            async with Client(newest) as newcomer:
                *proofs, unproved = await newcomer.reanchor([old.encoded, held.encoded, forged])
            positions = [strict.settlement_proof(it.encoded).position for it in proofs]
            assert (positions, unproved) == ([held.position] * 2, None)
        finally:
            operator.stdin.close()
            await operator.wait()


@needs_founders
@needs_stand_in
async def test_each_call_catches_up_with_more_keys_than_a_signature_carries(own_dev):
    first, dir = own_dev.committee, own_dev.dir / "larkspur-dev"
    async with asyncio.timeout(TIMEOUT_S), AsyncExitStack() as stack:
        held, _ = await settled(await stack.enter_async_context(Client(first)), b"before")
        arguments = ROOT / "sdk/replace-ledger-key.sh", dir, str(own_dev.ledger_pid), "3"
        operator = await asyncio.create_subprocess_exec(*arguments, stdin=PIPE, stdout=PIPE)
        stack.push_async_callback(operator.wait)
        stack.callback(operator.stdin.close)
        assert await operator.stdout.readline() == b"replaced\n"

        async def as_if_idle(call):
            """Its client learns nothing unprompted, like one that asked before the changes."""
            with patch.object(CatchUp, "_watch_ledger", AsyncMock()):
                stack.push_async_exit(client := Client(first))
            answer = await call(client)
            assert answer and client.committee.ledger_key_number == 3
            return answer

        async def next_batch(client):
            async with aclosing(client.follow(1)) as feed:
                return await anext(feed)

        [proof] = await as_if_idle(lambda it: it.settle([held]))
        assert proof.position == held.position
        paid = {"sender": None, "payload": b"before", "transaction": held.transaction.encoded}
        for call in (
            Client.final_round,
            next_batch,
            lambda it: it.verify(proof.encoded),
            lambda it: it.verify_payment(proof.encoded, **paid),
            lambda it: it.inclusion(held.position),
            lambda it: it.fate(held.transaction),
            lambda it: it.reanchor([held.encoded]),
            lambda it: it.force(KEY.sign(first, b"forced")),
        ):
            await as_if_idle(call)
