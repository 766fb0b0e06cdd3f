# 1321. Bug: the ledger's gauges showed an emptied directory as whole

**Seen.** An independent tester emptied one directory of a running ledger. Within a second the three gauges were 0, while that directory had none of 617 batches. Replacing the other one then lost over 200 settled batches.

**Cause.** `missing_copies` covered three files, which the next append restores. `damaged_batches` rose only at the store's next check of presence. No gauge covered `closing-proofs`, `last-certificate` or `catching-up`.

**Fix.** Each read of `unscrubbed` looks for each store's main files, as a member's gauge does. That alone leaves a gap, because those files come back before the lost batches are marked. So the gauge also stays 1 from any report of damage until a check that began after it has ended. `missing_copies` counts the small files.

**Cost.** About twenty more file operations for each scrape. `unscrubbed` is 1 for a second or two after any damage, and longer with a long log.

**Tests.** `the_gauges_are_not_0_while_an_emptied_store_lacks_batches` and `a_small_file_that_one_directory_lacks_counts_as_a_missing_copy`.
