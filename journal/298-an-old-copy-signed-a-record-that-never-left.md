# An old directory signed a record that had never left

**How it showed.** An independent tester killed the ledger between the two writes of a forced record, let it go on without that directory, and later started it on that directory alone.
A look-up got a second receipt for the slot after 0.1 s, well within the wait for witnesses. A round was served twice in the same way.

**Cause.** During its wait the ledger served all that it had, since "what an old copy has is true". That holds only up to the commit point. A start also keeps what lies beyond, and committed it at once.

**Fix.** A start that finds such a record shows nothing until its wait is over, and commits the record only then (G22b). Hiding that record alone would give witnesses an older round than they may hold, which is a mismatch (G22d).

**Test.** `a_record_beyond_the_commit_point_leaves_only_once_a_wait_for_witnesses_is_over`.

**Cost.** After a crash in the middle of a write, or the loss of both commit points, look-ups, feeds and answers to witnesses wait for 2 to 20 s, as the status already did.

**What failed.** At first, members whose calls were held through a long wait counted as absent when it ended, so the first receipts left with no witness. Another tester then got a second receipt for
one slot from an old copy. Every member that called during the wait now counts as present for 2 s after it, which `the_first_receipt_waits_for_a_member_that_called_early_in_a_long_wait` shows.
