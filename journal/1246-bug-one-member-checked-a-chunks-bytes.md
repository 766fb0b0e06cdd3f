# 1246. One member checked a chunk's bytes

**Found in** [982](982-what-a-second-look-at-the-archive-found.md). Only one member read each chunk whole, so with that member down all the others pruned a rotten chunk. Nodes also pruned a repaired object that the store served once and then spoiled again.

**Cause.** One reader, and one look.

**Fix** (X10). f+1 members read each chunk. A node that has missed a chunk needs two good looks in a row, and a follower reads again after any repair.
`tools/archive-faults.py` had been given a lock that made each fault atomic, and has lost it again. It still excuses a lost `head` while the store deletes every object that it is given, as no writer can keep one there.

**Tests.** `members_prune_only_what_the_archive_has_and_catch_up_from_it_without_the_ledger`, `a_chunk_that_was_missed_counts_only_after_two_good_looks_in_a_row`.

**Cost.** Members together read the log f+1 times in place of once: a third to a half of it each. No look can see a later loss, so that still takes a second archive.
