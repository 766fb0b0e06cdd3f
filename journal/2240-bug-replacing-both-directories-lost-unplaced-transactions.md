# 2240. Bug: replacing both directories in turn lost a backup's last transactions

**Found by** an independent tester, by reading the fix of [2100](2100-bug-a-torn-backup-beyond-the-archive-did-not-start.md).

**How it showed.** We restored a torn backup with a silent committee, and replaced each directory in turn before the catch-up ended. The ledger then gave slot 2:0 to a second transaction.

**Cause.** Only the restore wrote `unplaced`. A directory that was filled from the other did not get it, and `missing_copies` did not count it.

**Fix.** A start that resumes a catch-up keeps it like the other small files: it writes both copies before it answers, and the scrubber replaces a missing one. Of two that differ, the one that reaches further counts.

**The same mistake elsewhere.** `noted-on` was not passed on either ([2241](2241-bug-a-retired-directory-signed-again.md)).

**Test.** `a_torn_backup_keeps_its_slots_while_both_directories_are_replaced_in_turn`.

**Cost.** During such a catch-up the file is in memory twice, and both copies are read once a second. It has 256 MiB at most, and usually a few rounds' transactions.
