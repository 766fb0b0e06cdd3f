"""Proving old entries again under the ledger's present key.

A round covers every earlier header by hashes alone, so no signature of the old proof is checked.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from ._arguments import expect
from ._chain import Header, Preconfirmation
from ._crypto import EntryProof
from ._encoding import Path, decode
from ._errors import Invalid
from ._ledger import FinalRound, SettlementProof

HeaderPaths = Callable[[list[int]], Awaitable[tuple[FinalRound, list[Path]] | None]]


def claim_of(proof: bytes) -> tuple[Header, EntryProof] | None:
    """What a `.lksp` or `.lkpc` file says, unverified. A damaged one must not cost the others."""
    expect(proof, bytes | bytearray, "each proof", "bytes")
    with suppress(Invalid):
        if proof.startswith(b"LKSP"):
            settled = decode(proof, SettlementProof.read)
            return settled.header, settled.slot
        held = decode(proof, Preconfirmation.read)
        return held.certified.header, held.slot
    return None


async def reanchor(
    claims: Sequence[tuple[Header, EntryProof]],
    header_paths: HeaderPaths,
    check_settled: Callable[[Header], Awaitable[None]],
) -> list[SettlementProof | None]:
    """`header_paths` gives a verified round, and paths for at least the first height."""
    by_height: dict[int, list[int]] = {}
    for number, (header, _) in enumerate(claims):
        by_height.setdefault(header.height, []).append(number)
    heights = sorted(by_height.keys() - {0})
    proofs: list[SettlementProof | None] = [None] * len(claims)
    while heights and (answer := await header_paths(heights)):
        final, paths = answer
        for height, path in zip(heights, paths, strict=False):
            for number in by_height[height]:
                header, slot = claims[number]
                with suppress(Invalid):
                    header.check_among(path, final.settled_height, final.settled_root)
                    await check_settled(header)
                    proofs[number] = SettlementProof.join(final, path, header, slot)
            await asyncio.sleep(0)
        del heights[: len(paths)]
    return proofs
