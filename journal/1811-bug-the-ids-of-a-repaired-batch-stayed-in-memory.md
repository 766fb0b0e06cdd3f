# 1811. Bug: the ids of a repaired batch stayed in memory

**Found by** a review. After a large loss, the ledger's memory held every id of it until those batches were pruned. Members and followers share that store.

**Cause.** A batch whose ids could not be read was excluded from the runs for good, as runs had been written without it.

**Fix** (W8). Once it is repaired, its ids go to the memtable, or are merged into the runs that cover them. The manifest drops the exclusion last.
A merged run has a new id, so no older manifest vouches for it. A look-up reads in the order in which ids move.

A separate run for such ids was rejected: a start rolls runs back in the order of their watermarks, and it would have none.

**Test.** `the_ids_of_repaired_batches_join_the_runs_that_were_written_without_them`.

**Cost.** Those runs are written again, in a fifth of the maintenance thread's time at most.

**What we guessed wrong.** The known issue's test still failed. It detects any read of the batch at a start, and a start reads every replacement to list it. That is a second bug, and stays a known issue: the manifest would need each one's summary, which changes its format.
