"""A wallet's saved proofs, and the files that it takes to check them with no network."""

from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from itertools import count

from ._committee import Committee
from ._directory import Directory
from ._epochs import ClosingProof
from ._errors import Invalid, require
from ._transaction import Transaction
from ._verifier import Paid, Verifier, claimed_round

UNDECIDED = ("needs_chain", "wrong_epoch")
"""These codes say nothing against a proof."""


class SavedProofs:
    def __init__(self, files: Directory, verifier: Verifier) -> None:
        self._files, self._verifier, self._committees = files, verifier, verifier.committees
        # The directory has the closing proof of each epoch from the pinned one up to this.
        self._unsaved_epoch = self._committees.pinned.epoch
        self._has_saved_pinned = False

    def exchange_closings(self) -> None:
        """Learns the closing proofs in the directory, and saves those that only the client has."""
        epoch = self._unsaved_epoch
        while self._exchange_closing(epoch):
            self._unsaved_epoch = epoch = epoch + 1

    def _exchange_closing(self, epoch: int) -> bool:
        for name in _numbered(f"epoch.{epoch}", "lkcp"):
            ours = self._committees.closing_proof(epoch)
            if self._committees.rivals:
                break
            saved = self._files.create(name, ours) if ours else self._files.read(name)
            if saved is None:
                break
            with suppress(Invalid):
                if [proof.header.epoch for proof in ClosingProof.decode_all(saved)] == [epoch]:
                    self._committees.learn(saved)
                    return True
        return False

    def verdicts(self, attempt: str, saved: Transaction) -> Iterator[tuple[bytes, Paid | Invalid]]:
        """Each of the attempt's proofs, and what the directory alone shows of it."""
        return ((it, self._verify(it, saved)) for it in self._copies(attempt, "proof"))

    def save(self, attempt: str, ours: Paid) -> Paid:
        """Saves what it takes to check a verified proof, and then it, after any that do not verify.

        Another caller's may have come first.
        """
        encoded = ours.proof.encoded
        self._save_pinned()
        self.exchange_closings()
        if digest := self._unsigned_round(encoded):
            self._files.create(f"round.{digest.hex()}", b"final\n")
        for name in _numbered(attempt, "proof"):
            if (saved := self._files.create(name, encoded)) == encoded:
                break
            if isinstance(first := self._verify(saved, ours.transaction), Paid):
                return first
        return ours

    def _save_pinned(self) -> None:
        pinned = self._committees.pinned
        names = _numbered(f"epoch.{pinned.epoch}", "json")
        while not self._has_saved_pinned:
            if self._files.create(next(names), pinned.file) == pinned.file:
                self._has_saved_pinned = True

    @cached_property
    def _earlier(self) -> "SavedProofs | None":
        """The same with the committee file that was pinned before, for the proofs of that time."""
        pinned = self._committees.pinned
        for epoch in reversed(range(pinned.epoch)):
            for file in self._copies(f"epoch.{epoch}", "json"):
                with suppress(Invalid):
                    committee = Committee.parse(file)
                    if (committee.network, committee.epoch) == (pinned.network, epoch):
                        return SavedProofs(self._files, Verifier(committee))
        return None

    def _copies(self, stem: str, extension: str) -> Iterator[bytes]:
        for name in _numbered(stem, extension):
            if (copy := self._files.read(name)) is None:
                return
            yield copy

    def _verify(self, proof: bytes, saved: Transaction) -> Paid | Invalid:
        self.exchange_closings()
        try:
            digest = self._unsigned_round(proof)
            if digest and self._files.read(f"round.{digest.hex()}") is None:
                digest = None
            paid = self._verifier.payment(
                proof,
                sender=None,
                payload=saved.payload,
                transaction=saved.encoded,
                round_digest=digest,
            )
            require(paid.transaction.id == saved.id, "mismatch", "it is of another transaction")
        except Invalid as flaw:
            if flaw.code == "wrong_epoch" and self._earlier:
                return self._earlier._verify(proof, saved)
            return flaw
        return paid

    def _unsigned_round(self, proof: bytes) -> bytes | None:
        """On Ethereum, the digest of the round that `proof` rests on."""
        claimed = claimed_round(proof) if self._committees.pinned.contract else None
        return claimed.digest if claimed else None


def _numbered(stem: str, extension: str) -> Iterator[str]:
    """A file is never replaced, so a damaged one is followed by a copy with the next number."""
    return (f"{stem}.{copy}.{extension}" if copy else f"{stem}.{extension}" for copy in count())
