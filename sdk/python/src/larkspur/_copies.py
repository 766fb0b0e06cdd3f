"""When a transaction that a silent or late member still holds may be sent to another.

Copies are free while at most f members are suspected. If more are, the cause is the client's own
link, which copies would only fill. Until that *congestion* has passed, they come from a small token
bucket, unless their holders confirm nothing while other members do. docs/spec/submitting.md has
the rule for all SDKs.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass

# How long a suspicion counts. After congestion, one more suspect is tolerated each time it passes.
_MEMORY_S = 5.0
# A suspect is itself at fault if it confirms nothing for this long after another member has. The
# second limit is for one that has confirmed while suspected, or was first suspected in congestion.
_IDLE_S = 0.15
_IDLE_IF_SLOW_S = 1.0
# A suspicion that comes this long after the last is a new one.
_RENEWAL_S = 1.0
_MAX_TOKENS = 16
_TOKENS_PER_S = 1.0
_TOKENS_PER_CONFIRMATION = 0.1


@dataclass
class _Suspect:
    suspected_at: float
    idle_after_s: float
    idle_at: float = math.inf


class CopyBudget:
    """One for each client."""

    def __init__(self) -> None:
        self._suspects: dict[int, _Suspect] = {}
        # When more than f were last suspected.
        self._congested_at = -math.inf
        self._tokens, self._refilled_at = 0.0, -math.inf

    def on_confirmed(self, member: int, count: int, now: float) -> None:
        self._tokens += count * _TOKENS_PER_CONFIRMATION
        self._forget(now)
        for each, suspect in self._suspects.items():
            if each == member:
                suspect.idle_after_s, suspect.idle_at = _IDLE_IF_SLOW_S, math.inf
            else:
                suspect.idle_at = min(suspect.idle_at, now + suspect.idle_after_s)

    def take(self, holders: Collection[int], max_faulty: int, now: float) -> bool:
        """Suspects the members that hold a transaction, and says whether to send one more copy."""
        self._forget(now)
        for member in holders:
            if member not in self._suspects:
                idle_after_s = _IDLE_IF_SLOW_S if self._room(now) < 1 else _IDLE_S
                self._suspects[member] = _Suspect(now, idle_after_s)
            suspect = self._suspects[member]
            if now - suspect.suspected_at > _RENEWAL_S:
                suspect.idle_at = math.inf
            suspect.suspected_at = now
        unexplained = self._unexplained()
        if len(unexplained) > max_faulty:
            self._congested_at = now
        if self._room(now) >= 0 or unexplained.isdisjoint(holders):
            return True
        self._tokens = min(self._tokens + (now - self._refilled_at) * _TOKENS_PER_S, _MAX_TOKENS)
        self._refilled_at = now
        if self._tokens < 1:
            return False
        self._tokens -= 1
        return True

    def _unexplained(self) -> set[int]:
        """The suspects that are not known to be at fault themselves."""
        return {member for member, it in self._suspects.items() if it.suspected_at < it.idle_at}

    def _room(self, now: float) -> float:
        """How many more of those there can be without congestion, up to f."""
        return 1 + (now - self._congested_at) / _MEMORY_S - len(self._unexplained())

    def _forget(self, now: float) -> None:
        suspects = self._suspects.items()
        self._suspects = {
            member: it for member, it in suspects if now - it.suspected_at < _MEMORY_S
        }
