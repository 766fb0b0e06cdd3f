"""The client while a real ledger moves to an ML-DSA key."""

import asyncio
from asyncio.subprocess import PIPE

import pytest
from conftest import ROOT, needs_founders, needs_stand_in

from larkspur import Client, Committee, Invalid, SenderKey, Verifier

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
async def test_an_idle_client_catches_up_with_more_keys_than_a_signature_carries(own_dev):
    arguments = own_dev.dir / "larkspur-dev", str(own_dev.ledger_pid), "4"
    async with asyncio.timeout(TIMEOUT_S), Client(own_dev.committee) as client:
        held, _ = await settled(client, b"before")
        operator = await asyncio.create_subprocess_exec(
            ROOT / "sdk/replace-ledger-key.sh", *arguments, stdin=PIPE, stdout=PIPE
        )
        try:
            assert await operator.stdout.readline() == b"replaced\n"
            assert client.committee.ledger_key_number == 0
            [proof] = await client.settle([held])
            assert (proof.position, client.committee.ledger_key_number) == (held.position, 4)
        finally:
            operator.stdin.close()
            await operator.wait()
