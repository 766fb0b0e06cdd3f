# A stale copy stopped the true ledger for good

**How it showed.** After an old copy had signed, members showed its rounds to the true directory, which wrote `out-of-date` and never started again. So could anyone.

**Cause.** Any signature that the directory lacked stopped it, even one that could never become part of the log.

**Fix.** Witnesses keep nothing from a ledger that contradicts their log (G22d). The ledger disowns what its posted log has ruled out, and witnesses then
drop it (G22c). If either copy could still carry the log on, the ledger cannot know which is newer: it stops as before, and the operator chooses with `--disown-through`.
A replica kept the first copy of a round that it got, so the abandoned one would have halted the committee. It now prefers the ledger's, and holds none that cannot follow its log.

**Tests.** `what_a_copy_signed_stops_no_directory_whose_rounds_the_committee_has_absorbed`, `an_operator_can_disown_the_rounds_of_a_copy_and_no_later_ones`,
and `members_drop_the_rounds_of_a_copy_that_the_operator_disowns`.

**Cost.** If the committee has absorbed the rounds of a copy that no witness stopped, that copy is now the ledger for good, and what only the original had promised stays broken.
Before, showing it would have stopped the whole network, and mended nothing.

**Rejected.** Ignoring strangers once a quorum has vouched. Only a stranger can hold what the ledger signed while the committee was silent.
