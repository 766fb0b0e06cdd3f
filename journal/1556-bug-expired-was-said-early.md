# 1556. Bug: a fast ledger had `expired` said early

**Found by** an independent tester, and the ledger's own part by a review. With a ledger 2 s fast, it called 206 of 206 live transactions expired, and a member 19.

**Cause.** The ledger went by its wall clock alone. A member allowed its own clock 2 s, and a leader moves log time up to a second ahead, to a round's close.

**Fix.** A member says `clock_ahead` until its own clock has reached the expiry. The ledger keeps the members' times from their tokens for as long as it runs, and says `expired` only once a quorum's has reached it (G8).
A token is late by the network's delay, so within a second the answer waits until it is true, and blames no clock. With no quorum since its start, and a clock that nothing has confirmed, it says `stalled`: either other code could be false.

We did not let the ledger close rounds by the members' time. A Byzantine quorum could then hold back every proof of absence.

**Tests.** `a_member_does_not_say_expired_early_while_log_time_is_a_little_ahead`, `a_ledger_whose_clock_is_ahead_of_a_quorums_does_not_say_expired_early` and `a_ledger_whose_clock_nobody_has_confirmed_does_not_say_expired`.

**Cost.** A refusal can take a second longer. Such transactions are still refused. If no quorum has called since the start, an error that G25 believes at once has no second clock to show it.
