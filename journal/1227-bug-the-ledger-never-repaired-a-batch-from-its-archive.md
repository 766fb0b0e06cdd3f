# The ledger never repaired a batch from its archive

**Found by** an independent tester.

**How it showed.** After a restore from a backup with one flipped bit, the ledger answered `internal` for a settled payment, and no new follower could read past it.

**Cause.** A batch that both stores lacked was left to posters, who had pruned it.

**Fix.** The ledger fetches whatever awaits repair from its archives, by the digest in `headers`. So with an archive, forcing needs no member after both stores have lost archived batches.

**Tests.** `the_ledger_repairs_a_batch_from_its_archive` and `batches_that_both_stores_have_lost_come_back_from_the_archive_without_any_member`.

**Cost.** A batch that no archive has is asked for again every 30 s. Repairs go one batch at a time.
