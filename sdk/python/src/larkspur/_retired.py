"""A key that the ledger has retired may have leaked, and can then sign under any date (H16)."""

from collections.abc import Awaitable, Callable

from ._chain import Preconfirmation
from ._committee import Committee
from ._encoding import Position
from ._errors import Refusal, require
from ._ledger import (
    AbsenceProof,
    FinalRound,
    ForcedProof,
    ForcedReceipt,
    InclusionStatus,
    SettlementProof,
)

Signed = FinalRound | ForcedReceipt | ForcedProof | SettlementProof | AbsenceProof


def _is_retired(newest: Committee, verified: Signed) -> bool:
    signed = verified.round if isinstance(verified, ForcedProof | SettlementProof) else verified
    return newest.has_retired_signer(signed.signature)


def require_present_key(newest: Committee, answer: Signed) -> None:
    """For a verified answer from the ledger's URL.

    The true ledger gives none under a retired key (H6), and a follower only until it has caught up.
    """
    if _is_retired(newest, answer):
        raise Refusal("catching_up", "the answer is signed by a key that the ledger has retired")


async def confirm_if_retired(
    newest: Committee,
    old: SettlementProof | ForcedProof,
    look_up: Callable[[bytes | Position], Awaitable[InclusionStatus | None]],
) -> None:
    """If a retired key has signed `old`, the ledger must prove as much under its present key (H17).

    Ids are forgotten sooner than positions, so the id is looked up only for a forced slot, whose
    transaction may have come earlier.
    """
    if not _is_retired(newest, old):
        return
    found = await look_up(old.position)
    if found is None and isinstance(old, ForcedProof):
        found = await look_up(old.id)
    if found is None or isinstance(found, Preconfirmation):
        why = "a retired key has signed the proof, and the ledger has not confirmed it"
        raise Refusal("not_found", why)
    # An id has only one forced slot, so only a place that the committee gave it can be earlier.
    is_sequenced = isinstance(found, SettlementProof) and found.slot.entry >= found.header.forced
    fits = found.position <= old.position if is_sequenced else found.position == old.position
    agrees = found.id == old.id and fits
    if isinstance(old, SettlementProof):
        agrees = agrees and isinstance(found, SettlementProof) and found.header == old.header
    require(agrees, "retired_key", "a retired key has signed it, and the ledger contradicts it")
