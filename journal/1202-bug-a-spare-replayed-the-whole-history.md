# 1202. Bug: a spare replayed the whole history

**Found by** an independent tester.

**Seen.** After a change of committee, about half of all new spares, and of wiped members that had no seat in the first committee, began at batch 1.

**Cause.** In standby, an empty log searched for its start from the highest batch that verified. An empty disk knows only the first committee, so the members' batches did not. It knew no round yet, took that for "nothing is settled",
and asked the ledger for batch 1, which did.

**Fix.** It searches only from a batch that is shown to be near the end of the log (N10). That is a member's batch whose log time is within the greatest lifetime of the clock.
Failing that, it is the last settled batch, by a round that the stand-in gives at that moment, and only if no member shows a batch that may be of a later epoch. An Ethereum node may be any distance behind, so its round does not count.

**Test.** `a_spare_that_reaches_only_the_ledger_does_not_replay_the_history` pauses the members, which takes the chance out of it. Without the fix the spare begins at batch 1.

**Cost.** On Ethereum, a new spare waits while the committee has stood still for over a lifetime, or while its own clock is that far ahead. It could not have accepted a plan then anyway.

**Rejected.** Choosing no start while any source shows an unknown epoch lets one Byzantine member keep every spare empty. Dropping a log that began too early would add a way to delete batches.
