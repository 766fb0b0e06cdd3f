# 2243. Bug: a hard link to the run note stopped the start

**Found by** an independent tester, by reading. It was a regression of [2102](2102-bug-the-ledger-signed-without-its-run-note.md).

**How it showed.** After `cp -al` of its folder, the ledger refused its note as "not a plain file of this user".

**Cause.** The folder may be shared, so the ledger refuses a file that another user may have linked there. It took every second link for that, and since 2102 a refused note fails the start.

**Fix.** A file with another link is refused only if it holds no intact note.

**Test.** `a_note_may_have_a_second_hard_link_but_no_other_file_is_taken_for_it`.

**Cost.** Where `fs.protected_hardlinks` is off, another user could link the note of the same user's other, stopped ledger in the place of a missing one.
