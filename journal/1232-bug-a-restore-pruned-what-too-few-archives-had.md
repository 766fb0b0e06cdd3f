# A restore pruned what too few archives had

**Found by** an independent tester.

**How it showed.** A ledger with `--archive-copies 2` held 600 batches back, as its second archive was empty. A restore on its directories deleted them.

**Cause.** The restore pruned by one archive, and cannot know the ledger's own flags.

**Fix.** It takes `--archive-copies` ([1228](1228-bug-a-restore-could-not-go-on-from-a-second-archive.md)). Without that flag it prunes only directories that it found empty.

**Test.** `a_restore_does_not_prune_a_backup_by_fewer_archives_than_the_ledger_may_need`.

**Cost.** A restore from an old backup, or one that is run again, needs the flag to stay within its disk.
