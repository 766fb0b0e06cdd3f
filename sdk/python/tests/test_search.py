"""The fate of a transaction whose id the server has forgotten, or denies."""

import asyncio
import time

from larkspur import Client, Dead, Refusal, SenderKey, Settled

KEY = SenderKey.generate()


class Unhelped(Client):
    async def _call_ledger(self, method, request, *rest):
        if method == "ProveAbsence" or (method == "Lookup" and request.id):
            raise Refusal("not_found" if self.committee.contract else "pruned", "no such id")
        return await super()._call_ledger(method, request, *rest)


async def test_the_settled_log_shows_what_was_paid_and_what_is_dead(dev):
    async with asyncio.timeout(120), Unhelped(dev.committee) as client:
        await client.submit(KEY.sign(dev.committee, b"connect"))
        expiry_ms = int(time.time() * 1000) + 10_000
        paid, unsent = (KEY.sign(dev.committee, b"5", expiry_ms=expiry_ms) for _ in range(2))
        position = (await client.submit(paid)).preconfirmation.position
        fate = await client.wait_fate(paid)
        assert isinstance(fate, Settled) and fate.proof.position == position
        assert isinstance(await client.wait_fate(unsent), Dead)
