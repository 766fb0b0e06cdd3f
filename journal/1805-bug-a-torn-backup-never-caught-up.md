# 1805. Bug: a torn backup never caught up

**Found by** a review, in [1471](1471-bug-a-torn-backup-became-ready-without-its-absorbed-rounds.md). Its batches had absorbed rounds that its other files and the archives lacked.

**Cause.** An absorbed round counted as decided, so the ledger disowned it when members showed it, and asked no archive. And no post brought its transactions, as the ledger had that batch.

**Fix.** It takes such a round if the absorbing batch names its digest, and reads the transactions from that batch.

**Tests.** `a_torn_backup_that_is_newer_than_the_archives_does_not_catch_up` and `a_torn_backup_takes_only_the_rounds_that_its_batches_name_and_reads_archives_for_them`.
The test of 1471 had required the halt though members brought the rounds. In it they now bring none.

**Cost.** None.
