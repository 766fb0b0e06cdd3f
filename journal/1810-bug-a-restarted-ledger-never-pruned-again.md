# 1810. Bug: a restarted ledger never pruned again

**Found by** an independent tester, who saw it once ([1398](1398-leads-left-by-the-testers-of-the-fixes.md)). Our test shows that it lasts, if the archive has lost the chunk in which the ledger's log begins. We cannot tell whether that was the tester's cause.

**Cause.** A start checked that chunk again. Its first batches were pruned everywhere, so no repair could satisfy the check.

**Fix.** The ledger begins after the last chunk of which either store has pruned anything. An earlier run has confirmed that one, so a restart now changes nothing.

**Test.** `a_restarted_ledger_prunes_on_though_the_archive_has_lost_the_chunk_in_which_it_begins`.

**Cost.** The rest of such a chunk is pruned, as it is by a ledger that does not restart.
