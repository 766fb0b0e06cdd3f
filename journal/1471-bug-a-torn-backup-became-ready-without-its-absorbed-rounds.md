# 1471. A torn backup became ready without rounds that its batches had absorbed

**Found by** the test for what [1716](1716-bug-a-restore-refused-a-backup-of-a-running-ledger.md) left open. It failed as expected, but its message showed `ready`, where we had expected a ledger that waits.
The backup's `forced` and the archive ended with round 1, and its batches had absorbed round 3. Once a quorum had called, the ledger was ready with round 2 open again.

**Cause.** A round that the posted log has absorbed counts as decided, so the ledger ignored the true rounds 2 and 3 that members showed it. Before 1716, no directory could lack such a round.

**Fix.** A catch-up does not end before the last round that the posted log has absorbed. The ledger says which round it lacks.

**Test.** `a_torn_backup_signs_nothing_while_it_lacks_a_round_that_its_batches_have_absorbed`.

**Cost.** Such a ledger waits until its operator restores into empty directories. That is a known issue. Taking those rounds from members needs a check against the batches that absorbed them, which was not built.
