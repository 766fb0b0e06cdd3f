# 1802. Bug: an old run note lost a receipt

**Found by** an independent tester. The ledger moved to another machine, gave a receipt there, died, and fell back to the first. That gave the slot again, though all members called with its draft.

**Cause.** The note said only that its run had heard a quorum. For ten minutes, a start then passed over every draft, also those of later runs.

**Fix.** The note has a rank and a time instead. The rank is the highest start number that a quorum was seen to have reached, so any later start that a quorum has synced ranks above it (G22i).
The time covers a later start that had no quorum, as far as the clocks agree. A draft is passed over only if it is within both.

Deleting this part of the note was rejected: one member's stale draft would stop forcing after a plain restart, while the others are silent.

**Test.** `an_old_run_note_does_not_pass_over_the_draft_of_a_later_run`.

**Cost.** None. The operator no longer deletes the note when the ledger moves.
