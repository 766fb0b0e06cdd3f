# 1987. Bug: a torn copy discarded the run note

**Found by** an independent tester. It came with [1801](1801-bug-an-old-copy-signed-a-noted-round-again.md).

**How it showed.** The ledger was started on a copy whose `forced` had been copied a round after `rounds`, while the committee was silent. It emptied its note, and then signed rounds twice in 2 runs of 2, and gave slots twice in one.

**Cause.** A start takes every record after the last round for a slot of the open round. That round then had more slots than the note's, which passed for another history.

**Fix.** Only slots that the noted round has can show a rival. If they agree and more follow, the start fails, says what to do, and keeps the note.

| option (by reading) | verdict |
|---|---|
| Compare only slots before the commit point. | A restore whose archive lacks the round can commit the others too. |
| Catch up. | That commits the slots, and then marks the directories as out of date. |
| Cut the slots off. | True directories look the same if an abandoned copy closed the round sooner, and theirs have receipts. |

**Test.** `a_torn_copy_does_not_start_and_leaves_the_note`.

**Cost.** Such true directories now need `--disown-once`. A torn copy needs an archive that has the round, or that flag.
