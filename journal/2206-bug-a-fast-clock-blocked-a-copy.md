# 2206. Bug: a fast clock at a copy's first call blocked it for hours

**Found by** an independent tester. After one call with a clock that was eight hours fast, every new key was `catching_up` for eight hours.

**Cause.** The search ended a lifetime after the later of the members' time and the wallet's own ([2180](2180-bug-a-slow-clock-ended-a-copys-search-early.md)), and the first caller fixes that.

**Fix.** The wallet's own clock counts only up to the greatest lifetime after the members' time. It still counts at all because their newest batch may be a little old.

**Test.** `a_fast_clock_lengthens_a_search_by_a_lifetime_at_most`, in all three SDKs.

**Cost.** A lost attempt that the same fast clock dated is no longer waited for. Honest members refused it, so it is sequenced only if somebody keeps it until its time. That was already so once the clock was mended.
