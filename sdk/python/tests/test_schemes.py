"""The client while a real committee moves its certificates to ML-DSA."""

import asyncio
import pickle

import pytest
from conftest import ROOT, needs_founders, needs_stand_in

from larkspur import Client, Committee, Invalid, SenderKey, Verifier

KEY = SenderKey.generate()
TIMEOUT_S = 120


@needs_founders
@needs_stand_in
async def test_the_first_file_follows_a_change_of_scheme_and_old_proofs_are_reanchored(own_dev):
    dir = own_dev.dir / "larkspur-dev"
    async with asyncio.timeout(TIMEOUT_S), Client(own_dev.committee) as client:
        old = (await client.submit(KEY.sign(client.committee, b"before"))).preconfirmation
        operators = await asyncio.create_subprocess_exec(ROOT / "sdk/change-scheme.sh", dir)
        assert await operators.wait() == 0

        newest = Committee.load(dir / "newest.json")
        assert pickle.loads(pickle.dumps(newest)) == newest
        strict = Verifier(newest)
        signed = [KEY.sign(client.committee, b"after %d" % it) for it in range(100)]
        held = [it.preconfirmation for it in await asyncio.gather(*map(client.submit, signed))]
        assert [strict.preconfirmation(it.encoded).id for it in held] == [it.id for it in signed]
        assert len(held[0].certified.signature) == 3 * 3_309
        await client.wait_settled(held[-1])

        with pytest.raises(Invalid, match="wrong_epoch"):
            strict.preconfirmation(old.encoded)
        async with Client(newest) as newcomer:
            [anchored] = await newcomer.reanchor([old.encoded])
        assert strict.settlement_proof(anchored.encoded).position == old.position
