"""When a transaction that a silent or late member still holds may be sent to another.

Copies are free while at most f members are suspected. If more are, the cause is the client's own
link, which copies would only fill. Until that *congestion* has passed, they come from a small token
bucket, unless their holders confirm nothing while other members do. docs/spec/submitting.md has
the rule for all SDKs.
"""

import math
from collections.abc import Collection

# How long a suspicion counts, and how long congestion outlasts the last one.
_MEMORY_S = 5.0
# A suspect that confirms nothing, while others go on confirming for this long, is itself at fault.
_IDLE_S = 3.0
# A longer gap between two confirmations counts as only this long.
_MAX_GAP_S = 1.0
_MAX_TOKENS = 16
_TOKENS_PER_S = 1.0
_TOKENS_PER_CONFIRMATION = 0.1


class CopyBudget:
    """One for each client."""

    def __init__(self) -> None:
        self._suspected_at: dict[int, float] = {}
        self._congested_until = -math.inf
        # A clock that runs only while confirmations come, and its reading when each member that
        # has confirmed nothing since was first suspected.
        self._working_s, self._confirmed_at = 0.0, -math.inf
        self._idle_since_s: dict[int, float] = {}
        self._tokens, self._refilled_at = 0.0, -math.inf

    def on_confirmed(self, member: int, count: int, now: float) -> None:
        self._working_s += min(now - self._confirmed_at, _MAX_GAP_S)
        self._confirmed_at = now
        self._idle_since_s.pop(member, None)
        self._tokens += count * _TOKENS_PER_CONFIRMATION

    def take(self, holders: Collection[int], max_faulty: int, now: float) -> bool:
        """Suspects the members that hold a transaction, and says whether to send one more copy."""
        for member in holders:
            self._suspected_at[member] = now
            self._idle_since_s.setdefault(member, self._working_s)
        if now >= self._congested_until and self._suspects(now) <= max_faulty:
            return True
        if all(map(self._is_idle, holders)):
            return True
        self._congested_until = now + _MEMORY_S
        self._tokens = min(self._tokens + (now - self._refilled_at) * _TOKENS_PER_S, _MAX_TOKENS)
        self._refilled_at = now
        if self._tokens < 1:
            return False
        self._tokens -= 1
        return True

    def _suspects(self, now: float) -> int:
        suspected = self._suspected_at.items()
        return sum(now - at < _MEMORY_S and not self._is_idle(member) for member, at in suspected)

    def _is_idle(self, member: int) -> bool:
        return self._working_s - self._idle_since_s.get(member, math.inf) >= _IDLE_S
