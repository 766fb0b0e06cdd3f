# A restore could not go on from a second archive

**Found by** an independent tester. A review had noted that it ignored `--archive-copies`.

**How it showed.** Two archives each had one damaged chunk. The restore failed on the second at a chunk that it already had from the first, so they never finished in turn.

**Cause.** The restore had a rule for pruning of its own: whatever it had just read was archived. So it read from the directories' oldest batch, any fault there was fatal, and one copy was always enough.

**Fix.** That rule is gone. The restore prunes as the running ledger does, takes `--archive` more than once and `--archive-copies`, reads from the first batch that it lacks, and turns to the next archive at a fault.

**Test.** `a_restore_goes_on_from_another_archive_that_lacks_what_it_already_has`.

**Cost.** A chunk that is pruned during the restore is read twice.
