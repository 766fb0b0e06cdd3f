# 1555. Bug: a ledger that kept restarting closed no round

**Found by** a review. An independent tester killed the ledger every 2.5 s, with rounds of 4 s and a silent committee. A receipt was not final five rounds later.

**Cause.** Each start began its wait for witnesses again, because a sum that is kept in the directories would be copied with them.

**Fix.** The sum is in the run note ([1554](1554-bug-an-old-copy-gave-a-slot-twice-on-the-same-machine.md)), which also shows that the directories are current. It counts only in the same boot, so no restored disk has it.
It counts only after a short outage, as the ledger may otherwise have run on another machine. Every start still waits for the shortest time, 2 s or half a round.

**Test.** `a_ledger_that_keeps_restarting_closes_rounds`.

**Cost.** After a quick restart, members that are over 2 s late are not waited for, and what is forced meanwhile is released without them. A machine that keeps rebooting, or a container that loses its temporary directory, still closes no round.
