"""From a pre-confirmation to its settlement proof, or to evidence that it is false."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from ._arguments import expect, expect_key
from ._chain import Header, Preconfirmation
from ._crypto import EntryProof
from ._encoding import Path
from ._errors import Invalid, Refusal, SafetyViolation
from ._evidence import Claim, Evidence, Opening
from ._ledger import (
    FinalRound,
    SettlementProof,
)
from ._ledger_calls import LedgerCalls, poll
from ._reanchor import claim_of, reanchor
from ._restart import RestartWindow
from ._retired import confirm_if_retired
from ._rpc import as_refusal
from ._verifier import Paid, Verifier, claimed_round

# An older pre-confirmation of an epoch that has closed may have been forged with retired keys.
_RECENT_MS = 300_000
_MAX_SETTLE_HEIGHTS = 256
_PRESENTED_AT_ONCE = 16


class Settling(LedgerCalls):
    """The part of `Client` that checks what the committee has promised against the ledger."""

    async def verify_payment(
        self,
        proof: bytes,
        *,
        sender: bytes | None,
        payload: bytes,
        transaction: bytes | None = None,
    ) -> Paid:
        """`Verifier.payment`, with new closing proofs fetched first, and the Ethereum node asked.

        A pre-confirmation by a retired committee must be recent, or settled. The ledger must
        confirm a proof under a key that it has retired. A `Refusal`, or an `Invalid` that
        `may_need_closing_proofs`, says nothing against the proof.
        """
        if claimed := claimed_round(proof):
            await self._learn_ledger_keys()
        else:
            await self._catch_up.refresh_if_due(self._members.seated, "hour")
        verify = partial(
            self.verifier.payment,
            sender=sender,
            payload=payload,
            transaction=transaction,
            round_digest=await self._digest(claimed) if claimed else None,
        )
        paid = await self._from_anyone(verify, proof)
        if not isinstance(held := paid.proof, Preconfirmation):
            await confirm_if_retired(self.committee, held, self._served_inclusion)
            return paid
        header = held.certified.header
        is_old = time.time() * 1000 - header.log_time_ms >= _RECENT_MS
        try:
            if (
                is_old
                and header.epoch < self.committee.epoch
                and not all(await self.settle([held]))
            ):
                raise Refusal("pending", "its committee has retired, and it has not settled")
        except SafetyViolation as violation:
            raise Invalid("mismatch", "the ledger has settled another log") from violation
        return paid

    async def wait_settled(self, what: bytes | Preconfirmation) -> SettlementProof:
        """Waits, without limit, until an id or a pre-confirmation is behind the settled head.

        A false pre-confirmation raises `SafetyViolation`, whose one file is evidence, at the latest
        once the ledger has settled a batch with its log time or a later one. If a restart's window
        opens meanwhile, it logs a warning, and presents the pre-confirmation.
        """
        if isinstance(what, Preconfirmation):
            async with self._restarts.minding(what):
                return await poll(lambda: self._honoured(what))
        expect_key(what)

        async def settled() -> SettlementProof | None:
            proof = await self._served_inclusion(what)
            return proof if isinstance(proof, SettlementProof) else None

        async with self._restarts.minding(None):
            return await poll(settled)

    async def restart_windows(self) -> list[RestartWindow]:
        """Those of the restarts that are under way, oldest first. A healthy network has none.

        While one is open, `present` every pre-confirmation that has not settled.
        """
        newest = await self.final_round()
        return await self._restarts.windows(newest) if newest else []

    async def present(self, held: Sequence[Preconfirmation]) -> None:
        """Forces these to the ledger, so that a restart keeps their positions.

        Each needs its transaction. It is safe to repeat, and outlasts a full inbox. They were in
        time if the window is still open once it has returned and another round has closed.
        """
        for each in held:
            expect_preconfirmation(each)
        for start in range(0, len(held), _PRESENTED_AT_ONCE):
            some = held[start : start + _PRESENTED_AT_ONCE]
            await asyncio.gather(*map(self._restarts.present, some))

    async def settle(self, held: Sequence[Preconfirmation]) -> list[SettlementProof | None]:
        """The verified settlement proof of each pre-confirmation, or None if it is not settled yet.

        The server sends one path for each batch. A false pre-confirmation raises `SafetyViolation`.
        While a restart's window is open, it logs a warning.
        """
        by_height: dict[int, list[int]] = {}
        for number, each in enumerate(held):
            expect_preconfirmation(each)
            by_height.setdefault(each.certified.header.height, []).append(number)
        heights, done, newest = sorted(by_height), 0, None
        proofs: list[SettlementProof | None] = [None] * len(held)
        while done < len(heights):
            answer = await self._header_paths(heights[done : done + _MAX_SETTLE_HEIGHTS])
            if answer is None:
                if not newest:
                    newest = await self.final_round()
                    # Only a round below that height shows what a restart has kept above it.
                    if newest and newest.settled_height >= heights[done]:
                        continue
                for number in (number for height in heights[done:] for number in by_height[height]):
                    proofs[number] = await self._check_unsettled(held[number], newest)
                await self._restarts.look(newest)
                break
            final, paths = answer
            for path in paths:
                proved = None
                for number in by_height[heights[done]]:
                    header, slot = held[number].certified.header, held[number].slot
                    if (digest := header.digest) != proved:
                        proofs[number] = await self._check_header_path(held[number], final, path)
                        if proofs[number]:
                            continue
                        proved = digest
                    proofs[number] = SettlementProof.join(final, path, header, slot)
                done += 1
                await asyncio.sleep(0)
        return proofs

    async def reanchor(self, old: Sequence[bytes]) -> list[SettlementProof | None]:
        """A settlement proof under the ledger's present key, for each `.lksp` or `.lkpc` file.

        It is None for one that the ledger does not prove: a forged or damaged one, or one that has
        not settled yet. The old files need not verify against the pinned committee.
        """
        read = [claim_of(each) for each in old]
        claims = [claim for claim in read if claim]
        await self.refresh_committees()
        proofs = await reanchor(
            claims,
            lambda heights: self._header_paths(heights[:_MAX_SETTLE_HEIGHTS]),
            self._check_settled,
        )
        pairs = zip(proofs, claims, strict=True)
        found = iter([proof or await self._settled_in_place(*claim) for proof, claim in pairs])
        return [next(found) if claim else None for claim in read]

    async def _check_settled(self, header: Header) -> None:
        """For a header that a path has proved. Its epoch may have begun since the last refresh."""
        with as_refusal():
            if header.epoch > self.committees.newest.epoch:
                await self._catch_up.learn_from(self._ledger)
            header.check(self.committees.nearest(header.epoch), is_settled=True)

    async def _check_unsettled(
        self, held: Preconfirmation, final: FinalRound | None
    ) -> SettlementProof | None:
        """A false one may be at a height that the settled log never reaches."""
        header = held.certified.header
        if not final or not final.rules_out(header):
            return None
        # Evidence is made of the encoding, so only that may accuse anyone. It is verified without
        # the closing proofs, which may be what it conflicts with.
        held = Verifier(self.committees.nearest(header.epoch)).preconfirmation(held.encoded)
        kept = await self._kept(held) if held.position < final.settled_head else None
        if kept or await self._restarts.may_yet_keep(held, final):
            return kept
        rival = await self._settled_header(min(header.height, final.settled_height))
        await self._refute(held, Claim(rival))
        return None

    async def _settled_in_place(self, header: Header, slot: EntryProof) -> SettlementProof | None:
        """The ledger's proof of the same id and position, which a restart may have kept (Z9).

        Nothing of `header` need be genuine.
        """
        if header.epoch >= self.committees.newest.epoch:
            return None
        try:
            slot.check(header.count, header.entries_root)
            proof = await self._served_inclusion(header.position(slot.entry))
        except Invalid:
            return None
        except Refusal as refusal:
            if refusal.code in ("void", "pruned"):
                return None
            raise
        return proof if isinstance(proof, SettlementProof) and proof.id == slot.id else None

    async def _kept(self, held: Preconfirmation) -> SettlementProof | None:
        """Its proof, if a restart has kept its position under another header (Z8)."""
        proof, epoch = await self._served_inclusion(held.position), held.certified.header.epoch
        if not isinstance(proof, SettlementProof) or proof.header == held.certified.header:
            return None
        if proof.id != held.id:
            return None
        # Without a restart, the two headers prove a fork.
        is_explained = await self.restart_windows() or self.committees.closing(epoch)
        return proof if is_explained else None

    async def _check_header_path(
        self, held: Preconfirmation, final: FinalRound, path: Path
    ) -> SettlementProof | None:
        """Returns only a proof under another header."""
        header = held.certified.header
        with as_refusal():
            try:
                header.check_among(path, final.settled_height, final.settled_root)
            except Invalid:
                if kept := await self._kept(held):
                    return kept
                # Either the server has lied, or the committee has.
                await self._refute(held, Claim(await self._settled_header(header.height)))
                raise
        await self._check_settled(header)
        return None

    async def _honoured(self, held: Preconfirmation) -> SettlementProof | None:
        # Asked first, so that the look-up sees at least what this round settled.
        final, header = await self.final_round(), held.certified.header
        try:
            proof = await self._served_inclusion(held.id)
        except Refusal as refusal:
            # Ids are forgotten sooner than headers.
            if refusal.code != "pruned":
                raise
            [proof] = await self.settle([held])
        if isinstance(proof, SettlementProof) and proof.position == held.position:
            return proof
        is_decided = final and (final.settled_height >= header.height or final.rules_out(header))
        if final and is_decided and not await self._restarts.may_yet_keep(held, final):
            rival = await self._settled_header(min(header.height, final.settled_height))
            await self._refute(held, Claim(rival))
        return None

    async def _refute(self, held: Preconfirmation, rival: Claim) -> None:
        """Raises `SafetyViolation` if the two conflict.

        A rival of a later epoch has other signers, so the closing header takes its place.
        """
        epoch = held.certified.header.epoch
        if rival.certified.header.epoch > epoch and (closing := self.committees.closing(epoch)):
            rival = Claim(closing.certified)
        evidence = Evidence(Claim.of(held), rival)
        if not evidence.conflict():
            return
        ours = held.certified.header.height
        # The ledger may not have reached our height. If it has, that height settles the matter.
        for height in sorted({min(ours, rival.headers()[-1].height), ours}):
            if evidence.lacks_opening():
                with suppress(Refusal, Invalid):
                    named = await self._name_culprits(evidence.first, rival, height)
                    if self.verifier.evidence(named.encoded).culprits:
                        evidence = named
        raise SafetyViolation(f"{held} is contradicted: {evidence.conflict()}", evidence.encoded)

    async def _name_culprits(self, early: Claim, rival: Claim, height: int) -> Evidence:
        """Completes evidence against an early claim from the settled log, up to `height`."""
        ours, theirs = early.certified.header, await self._settled_header(height)
        if theirs.header == ours:
            return Evidence(Claim(theirs, early.slot), rival)
        if theirs.header.view <= ours.view:
            return Evidence(early, Claim(theirs))
        before, past, parent = 0, theirs.header.height, None
        while past - before > 1:
            middle = (before + past) // 2
            header = (await self._settled_header(middle)).header
            if header.view > ours.view:
                past = middle
            else:
                before, parent = middle, header
        batch = await self._settled(past, "batch", self.verifier.batch)
        opening = Opening(batch.header, (), parent, batch.checkpoint)
        return Evidence(early, Claim(batch.certified), opening)


def expect_preconfirmation(held: object) -> None:
    expect(held, Preconfirmation, "what is held", "a Preconfirmation (see Verifier)")
