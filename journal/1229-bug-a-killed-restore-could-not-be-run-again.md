# A killed restore could not be run again

**Found by** an independent tester.

**How it showed.** Killed after it had made `headers` and before it had written that file's label, every later restore called the directories foreign.

**Cause.** The empty file was not among the leftovers with which a directory still counts as empty.

**Fix.** An own file that is shorter than a label is such a leftover. It can hold no record.

**Test.** `a_restore_that_is_killed_at_once_can_be_run_again`.

**Cost.** None.
