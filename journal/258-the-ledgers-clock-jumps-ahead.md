# One round closed a year ahead stopped forcing for a year

**How it showed.** The ledger's wall clock was a year ahead for one round. After it was put right, all forcing was `expired`, and members could absorb no later round.

**Cause.** A round's close is signed and only rises, as absence proofs need (G11, G18), and it was read straight from the wall clock.

**Fix.** G25, in `service/clock.rs`. The ledger doubts a jump forward of over 10 s, and meanwhile goes by its steady clock and the posted log's time, logs an error, and is not ready.
Each posted batch that does not confirm the jump prolongs the doubt. With no batches, a jump is believed once it has lasted for a round and a 200th of its size.

**What failed.** Allowing only the time at the start plus the steady clock, with a margin for drift. It never followed a true correction, so it stopped forcing itself, and its margin grew to 43 minutes in 30 days.
Doubting a start like any other jump was not built: forcing would fail after each outage, for as long as a Byzantine quorum cared to post old batches.

**What no rule can do.** With a silent committee, a clock that is wrong and stays so is the same input as one that was wrong and is corrected. A clock that is ahead at a start is the same input as an outage. Forcing must
work in the second case of each, so the first two are known issues. For the same reason a steady error moves the expiries that can be forced: if the log's time could outvote a steady clock, a Byzantine quorum could stop forcing.
The operator's page allowed five minutes, which is true only of members' tokens, and now asks for seconds.

**Cost.** With a silent committee, a true correction takes effect up to two rounds late, or a round and a 200th of its size.

**Tests.** `service/clock/tests.rs`, such as `a_clock_that_is_a_year_ahead_for_hours_harms_nothing`.
