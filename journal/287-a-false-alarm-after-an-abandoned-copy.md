# 287. A follower raised a false alarm after a copy of the ledger was abandoned

**How it showed.** An independent tester followed the recovery with `--disown-through`. A follower that had heard the abandoned copy raised `ledger_inbox`, and answered `fork` for ever.

**Cause.** It read the next round at once, and held it until the log had absorbed that number.

**Fix.** It reads a round only once the log has absorbed it, and the ledger's status replaces the newest round that it knows.

**Test.** `a_round_of_an_abandoned_copy_that_nobody_absorbed_raises_no_alarm`.

**Cost.** One call for each round, in place of one stream.
