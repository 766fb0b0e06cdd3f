# 1551. Bug: an interrupted copy took the place of a batch's last copy

**Found by** an independent tester, and left open in [1324](1324-bug-a-move-could-still-give-up-a-last-copy.md).

**How it showed.** A copy of one directory had the newest batch, and lacked an old file. A batch of that file had rotted in the other directory. The ledger started, and the operator would have deleted the original.

**Cause.** The guard (G23a) guessed from the stores' lengths whether one was a copy. By its contents this one looked like a plain restart with damage in both directories, which must not need an operator.

**Fix.** Each start records the inode and time of birth of both stores, in `pairing`. A copy has others, so the guard now applies to every start with a store that the ledger did not last run with.
We did not refuse every start at which both lack a batch: with no original to go back to, that stops forcing and saves nothing.

**Test.** `an_interrupted_copy_with_the_newest_batch_does_not_replace_a_last_intact_copy`. Its forerunner deleted the file in place. It now makes a real copy.

**Cost.** A ledger that has already lost a batch from both directories needs the operator's word again at each move, and at its first start after the upgrade. A copy of a whole device keeps inodes, and is not noticed.
