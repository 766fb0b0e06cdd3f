# 2145. Bug: posting stayed paused on an idle link

**Found by** a review ([331](331-a-pause-no-longer-than-the-slow-spell.md)).

**Seen.** After a long slow spell of the ledger's link, no member posted for several short rounds, though the link had recovered.

**Cause.** A member learnt that only by a probe, and probes are what fills a narrow link ([436](436-three-known-issues-of-the-ledger-stay.md)).

**Fix, in part.** It learns it from its polls, which it makes anyway. It times one more beside a slow probe. If that one was delayed, the pause ends at a poll that is not, and that finds the ledger where it was.
On a link that is still narrow, the next probe brings the queue back, so the other members go on pausing. Ending the pause on any quick poll would remove it from links that never delay small calls, and bring back [259](259-probes-filled-the-ledgers-link.md).

**Test.** `the_pause_after_a_long_slow_spell_ends_once_the_link_is_idle`, which tests the rule alone.

**Cost.** One poll for each probe that takes over 500 ms.

**What is left.** A spell that slows posts and not polls, as under fair queueing. The known issue keeps its test for that.
