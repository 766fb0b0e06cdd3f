# Members trusted a time that the log had never reached

**How it showed.** An independent tester set four of seven clocks an hour ahead for 33 s, and put them right. Log time did not move. Later all clocks were an hour ahead for 4 s, and log time followed at once,
in spite of [261](261-a-quorums-clocks-jumped-ahead.md) and [265](265-a-corrected-clock-is-doubted-again.md).

**Cause.** A jump is measured from the furthest ahead that a member's clock has been together with f+1 others. That mark never falls, and fewer than a quorum could raise it.

**Fix.** T5. The mark never rises above committed log time. A return to a time that the log has already reached can do no new harm.

**Cost.** If all clocks jump back before a member has seen a block commit since its start, it may doubt their return for 30 s.

**Test.** `a_time_that_the_log_never_reached_is_doubted_again`.
