# 2285. Bug: a start that signed nothing hid a lost note

**Found by** an independent tester of [2241](2241-bug-a-retired-directory-signed-again.md).

**Seen.** The run note and both directories were lost, and the committee was silent. The ledger ran for 3 s on directories as set-up had made them, and was then started on a backup. It gave slot 7:0 a second time.

**Cause.** The short run made a new note, so at the next start the note did not look lost.

**Fix.** A note of the first slot counts as lost beside directories that have signed anything.

**Test.** `the_note_of_a_run_that_signed_nothing_vouches_for_no_copy`.

**Cost.** None, unless the ledger crashes between its first slot and noting that, and loses a directory too. It then waits for a quorum.

**What is left.** If the short run does sign something, its note is that of another history. That run has itself signed again, as a ledger on a new machine does.
