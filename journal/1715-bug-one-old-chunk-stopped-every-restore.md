# 1715. One old chunk stopped every restore

**Found by** an independent tester. A bucket's rule had deleted the first object of `batches/`, as the manual allows. The ledger then lost both directories, and nothing settled again.

**Cause.** A restore could only post whole batches, from the first.

**Fix.** If no archive gives a batch whose ids the ledger no longer needs, the restore writes only the headers up to the next chunk that it can read, and begins the stores there, as if they had been pruned.
A later batch may void an id that was passed over, so a restore looks up no id of a batch that a round settles. The ledger checked those before it signed the round.
Leaving such batches to await repair was rejected: look-ups of ids would fail, and pruning would wait for that chunk for ever.

**Test.** `a_restore_passes_over_old_batches_that_no_archive_has`, `a_restore_passes_over_no_batch_whose_ids_the_ledger_still_needs`.

**Cost.** Earlier batches are then served from the archives, and their ids are forgotten. Old headers or rounds that every archive has lost still stop a restore, which is a known issue.
