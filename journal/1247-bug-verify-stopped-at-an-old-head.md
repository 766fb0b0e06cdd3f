# 1247. `archive verify` stopped at an old head

**Found by** a review. Without `--to`, it called an archive whole that had an old `head` and had lost objects beyond that.

**Cause.** It took the end of the range from `head`, which is only a hint.

**Fix.** It searches `headers/` and `rounds/` beyond the head, and checks all that it finds. A round whose chunk is missing shows a cut. The summary gives the last batch's age.

**What cannot be fixed.** If chunks, rounds and `head` are all cut at one place, the objects are exactly those of a whole archive of a network that stopped there. Only a node can tell them apart, and the command promises to call none.
Failing by the clock would call a stopped network's whole archive broken.

**Tests.** `an_old_head_hides_neither_a_later_loss_nor_a_cut`, `a_gap_among_the_chunks_that_are_being_written_is_no_fault`.

**Cost.** About 64 more requests.
