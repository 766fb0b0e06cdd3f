# 2341. Bug: a restore forgot its commit point, and signed rounds again

**Found by** the author of [2244](2244-bug-a-restore-discarded-signed-rounds.md), by reading.

**How it showed.** A backup's `rounds` was copied before `batches/`, and two more rounds closed in between, which no member saw. Restored without a run note, the ledger gave a receipt in round 2, which had closed.
With only `forced` copied early, it gave slot 2:0 twice.

**Cause.** Only the commit point in `batches/` said that those rounds and slots existed. The restore moves that back to the last whole round, and a catch-up's target holds only what is signed.

**Fix.** The restore first saves the commit point's round and its offset in `forced` to `unplaced`. No catch-up ends short of those, unless the operator disowns that round. Each start logs its number.

**Rejected.** To refuse such a backup would stop the usual restore, in which members have all that it lacks.

**Tests.** `a_torn_backup_waits_for_the_rounds_that_only_its_commit_point_names` and `a_torn_backup_goes_on_without_what_its_commit_point_names_only_once_that_is_disowned`.

**Cost.** If nobody has those rounds or slots, the ledger now waits for `--disown-once`. It does so even if the last of them never left, as a commit point cannot tell.
`unplaced` has a new field, and no release has written that file. What was signed after the whole backup was taken, and no member saw, still cannot be known.

**Follow-up.** An independent tester found that the logged round was one too low: a commit point of round 4 also covered slot 5:0, and the ledger logged 4. With 4 disowned it served, and went back to catching up when that receipt was shown.
It now logs, and requires, the round after the commit point's. The second test failed once it required that number. The cost is that the operator must disown that round even if it had no slot.
