# 2250. Bug: a restore dropped forced transactions while batches awaited repair

**Found by** an independent tester. It was a regression of [2100](2100-bug-a-torn-backup-beyond-the-archive-did-not-start.md).

**How it showed.** A backup's `batches/` was copied before its other files. Five transactions had receipts from a time when the committee was silent. The restored ledger caught up without them, and gave their slots again.

**Cause.** Each had its id looked up before it got its slot back. That fails while a settled batch awaits repair, and the failure was taken for a refusal.

**Fix.** An id that cannot be looked up counts as unsettled. It was so when it got its slot, and the restored ledger has settled no more than it had then. Any that still gets no slot is now logged.

**Test.** `a_torn_backup_keeps_its_slots_while_a_settled_batch_awaits_repair`.

**Cost.** None that we know of.
