# 1989. Bug: a deleted run note was not noticed

**Found by** an independent tester.

**How it showed.** The note was deleted under a running ledger. A later start on old copies gave a slot and two rounds again, all from after the deletion.

**Cause.** The ledger went on writing to the unlinked file.

**Fix.** Each save first checks that the file is in place, and otherwise copies it to a new one. That costs two `stat` calls. A deletion in a run's last 100 ms still leaves no note.

**Test.** `a_note_that_is_deleted_under_a_running_ledger_is_made_again`.

**Still open**, from the same tester, with no fix tried. Both are in the [known issues](../docs/known-issues.md).

- A restored torn backup beyond the archive is marked as out of date, as `mend_backup` keeps later rounds' transactions as slots of the open round.
- A restore into empty directories draws a new id. Beside an earlier copy the labels then tie, and `--data` wins.
