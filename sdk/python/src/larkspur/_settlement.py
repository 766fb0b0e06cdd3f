"""Compares each of the ledger's rounds with the headers that a feed has given."""

from collections import deque

from ._chain import CertifiedHeader
from ._errors import SafetyViolation
from ._ledger import FinalRound

# Hours of batches. If the ledger stalls for longer, a round that settles only older ones is lost.
_MAX_DIGESTS = 1 << 20
# Rounds that are ahead of the feed. Beyond it, a newer round takes the place of the newest.
_MAX_WAITING = 16


def settled_elsewhere(final: FinalRound, certified: CertifiedHeader) -> SafetyViolation:
    message = f"round {final.round} settles another log than that of {certified.header.height}"
    return SafetyViolation(message, certified.encoded, final.encoded)


class Settlement:
    """Raises `SafetyViolation` if the ledger has settled another log than the feed's."""

    def __init__(self) -> None:
        self._newest: CertifiedHeader | None = None
        # The digests of consecutive heights, up to the newest, from the last known to be settled.
        self._digests: deque[bytes] = deque(maxlen=_MAX_DIGESTS)
        self._waiting: deque[FinalRound] = deque()
        self._round = 0

    def add_header(self, certified: CertifiedHeader) -> None:
        """Takes a verified header that follows the one before."""
        if self._newest is None:
            self._digests.append(certified.header.parent)
        self._digests.append(certified.header.digest)
        self._newest = certified
        self._compare()

    def add_round(self, final: FinalRound) -> None:
        """Takes a verified round."""
        if final.round > self._round:
            self._round = final.round
            if len(self._waiting) == _MAX_WAITING:
                self._waiting.pop()
            self._waiting.append(final)
            self._compare()

    def check(self, final: FinalRound) -> bool:
        """Compares a verified round, and does not keep it. False if it ends before our digests."""
        if self._newest is None:
            return True
        header = self._newest.header
        at = len(self._digests) - 1 - (header.height - final.settled_height)
        differs = 0 <= at < len(self._digests) and self._digests[at] != final.settled_digest
        if differs or final.rules_out(header):
            raise settled_elsewhere(final, self._newest)
        return at >= 0

    def _compare(self) -> None:
        if self._newest is None:
            return
        header = self._newest.header
        for final in self._waiting:
            self.check(final)
        while self._waiting and self._waiting[0].settled_height <= header.height:
            unsettled = header.height - self._waiting.popleft().settled_height
            while len(self._digests) > unsettled + 1:
                self._digests.popleft()
