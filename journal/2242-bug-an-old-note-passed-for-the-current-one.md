# 2242. Bug: an old run note that was put back passed for the current one

**Found by** an independent tester, by reading.

**How it showed.** We put back copies of both directories and of the note. The ledger did not wait for members, as it does when the note is lost.

**Cause.** Any note that had a release was believed to be the newest.

**Fix.** With each release the note holds its own inode and time of birth. One that is another file, or whose time of change differs from that of its last write, counts as lost in [2241](2241-bug-a-retired-directory-signed-again.md)'s check. What it says still binds the catch-up.

**Test.** `a_note_that_is_put_back_with_old_copies_counts_as_lost`.

**Cost.** If the note was moved, linked or given to another user in the same stop in which a directory was replaced, the start needs a quorum or `--disown-once`.

**Still open.** A plain `cp` over the note leaves the same inode and equal times (`known_issue_an_old_note_that_is_written_over_the_current_one_passes_for_it`).
We considered comparing the file's time with one inside it. A power cut can part those too, and forcing would then stop after a power cut that also costs a disk.
