# 1801. Bug: an old copy signed a round again that its run note knew of

**Found by** an independent tester ([1564](1564-bug-four-faults-of-the-run-note.md)). A client that showed the first of the two rounds then stopped the ledger.

**Cause.** A catch-up had to reach only the note's last receipt. [1554](1554-bug-an-old-copy-gave-a-slot-twice-on-the-same-machine.md) chose that, as a round which closed while members were down would otherwise need an operator.

**Fix.** The note keeps the last 4,096 rounds themselves, and a catch-up must reach all that was released. It takes those rounds once members have been heard, as they may know of a run on another machine.
The rounds also say which history the note is of, in the place of its first round.

**Tests.** `with_its_run_note_an_old_copy_signs_a_round_without_slots_twice` and `old_copies_take_rounds_back_from_the_note_once_their_batches_are_posted_again`.
`old_copies_that_lack_only_rounds_wait_for_a_quorum_and_no_operator` had asserted the bug: a receipt in a round that had closed. It now requires the same round, and the next slot.

**Cost.** The note grows to 2 MiB. Old copies need an operator if the committee was silent for over 4,096 rounds, which is 68 hours by default.
