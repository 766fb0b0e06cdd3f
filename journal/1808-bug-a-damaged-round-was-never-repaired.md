# 1808. Bug: a backup's damaged round was never repaired

**Found by** an independent tester. After one flipped bit in a backup's `rounds` or `forced`, the restore succeeded, and every new follower stopped at that round, though the archive had it.

**Cause.** The ledger took only batches from its archives, and no record of its own files.

**Fix** (G19b). A read that finds a record intact in neither directory notes its offset. The ledger searches on from there, and writes rounds, forced transactions and headers again from any archive. A restore searches all three files.
A round must fit the records beside it, and a header the digest that the next one names.

**Test.** `old_records_that_both_directories_have_lost_come_back_from_the_archive`, for a restore and for a running ledger.

**Cost.** A restore reads the own files once more. Damage to a record that a start needs, such as a round of the last lifetime, still fails it, and a restore into empty directories gets past that.
