# 481. A start that failed used up the choice to disown

**How it showed.** An independent tester found it, in the fix of [433](433-disown-for-one-start.md). The operator starts the ledger with `--disown-once` while the stuck one still holds the lock. That start fails, but has deleted the file.
The same command then starts, disowns nothing, and stays in `catching_up`. Nothing was lost.

**Cause.** The file was deleted before the directories were opened and the ports bound.

**Fix.** The start reads the file first, and deletes it as its last step before it serves. The ledger signs nothing until then, so the choice still never outlives a signature that was made after it (G22c).

**What failed.** Opening the directories still dropped the target of a catch-up. So a start that then failed had disowned it, and kept the file too. A second tester gave up the choice after that, and the old copy
signed and lost two receipts. The target now goes only once the ledger serves.

**Tests.** `a_start_that_never_serves_has_disowned_nothing`, and `a_start_that_fails_does_not_use_up_the_choice_to_disown`, with locked directories and with a port in use.

**Cost.** After a failed start the file is still there, and applies to whichever directories are started next with the flag. An operator who gives up the choice must delete it.
