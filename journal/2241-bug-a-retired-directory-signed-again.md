# 2241. Bug: a retired directory signed again once the run note was lost

**Found by** an independent tester of [2102](2102-bug-the-ledger-signed-without-its-run-note.md).

**How it showed.** A move retired one directory. Later both current directories and the note were lost, and the ledger was started on the retired one. With a silent committee, it gave slot 6:0 twice.

**Cause.** One store that `noted-on` named was enough to pass the pair, and a retired directory still names itself.

**Fix.** Without a note, each `noted-on` that names this machine must name both stores. A start also copies the file to a directory that lacks it, as replacing both in turn during the wait used to end the wait.
A ledger that has signed nothing now notes the first slot, so that its note does not look lost.

**Tests.** `directories_that_a_move_has_retired_wait_for_a_quorum_if_the_note_is_lost`, `copies_whose_note_is_lost_go_on_waiting_while_both_are_replaced_in_turn` and `a_move_before_the_first_release_needs_nobody`.

**Cost.** A start that has lost its note and one directory together now needs a quorum, or `--disown-once`. The directory that stays looks just like a retired one, so no rule can spare it.
