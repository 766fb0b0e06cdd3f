# 1807. Bug: a restore refused a backup that was copied across a change of committee

**Found by** an independent tester. It said that a closing proof was missing, which the archive had.

**Cause.** [1716](1716-bug-a-restore-refused-a-backup-of-a-running-ledger.md) made all files of a backup end together, except for `closing-proofs`.

**Fix.** A restore adds the archives' later proofs to that file. Any start also takes a missing proof from its own closing batch.

**Test.** `a_restore_takes_a_backup_that_was_copied_across_a_change_of_committee`, with each source.

**Cost.** A restore reads one object for each epoch that the backup lacks.
