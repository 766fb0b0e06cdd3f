# 2222. Bug: a wiped watcher said `pruned` of archived batches

**Found by** the fault player ([2161](2161-the-combined-runs-reach-two-more-bugs.md)). A watcher that had been wiped 2 s before said `pruned` to `Settle` of a height that had settled 5 s before, with the archive up.

**Cause.** Its first round lists only the headers after the first of its log. For earlier ones, and that first one too, it needed the archive's copy of the round, which is written only with the chunk that absorbs it (X5).
The manual says that what it has skipped comes from its archive, so the answer was wrong.

**Fix.** If no archive has that round, the follower lists the earlier headers itself, from its log and the archives' `headers/`. The first batch's checkpoint gives the tree before them, and the round's root vouches for the result.

**Test.** `a_wiped_watcher_proves_archived_batches_whose_round_is_not_archived_yet`. The run that showed it was not repeated.

**The audit needs no change.** What it accepts from a wiped watcher is only `pruned` of a look-up by id, which the manual promises for ids that an earlier batch could hold. It has always reported this answer to `Settle`.

**Cost.** Such a request reads the headers from its height to the start of the log, at most 2^20 of them. The result is cached.
While the archives end before that start, as they may for a chunk's time with the stand-in, the answer is still `pruned`, and the stand-in has the proof.
