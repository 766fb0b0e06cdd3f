# 1564. Bugs: four faults of the run note

**Found by** an independent tester, within minutes of [1554](1554-bug-an-old-copy-gave-a-slot-twice-on-the-same-machine.md). The first two were regressions, and lost no data.

| how it showed | cause and fix | test |
|---|---|---|
| After an abandoned copy had run, the true directories were called old. | The note had positions, and no history. It now has its first round, and a directory with a rival of that ignores it. | `the_note_of_an_abandoned_copy_does_not_stop_the_true_directories` |
| Once the note had stopped old copies, one true directory was not enough. | That start saved an empty target, as a restore does. It now saves none, as the note outlasts it. | `one_true_directory_is_enough_after_the_note_has_stopped_old_copies` |
| A ledger that kept restarting closed no first round, and none after its clock was set back. | The open round's age came from the last close. The note now has it. | `a_ledger_that_keeps_restarting_closes_its_first_round` |
| With members running, a restart let a sender confirm a jump. | Their clocks made a known time unknown. They now leave it. | `a_restart_on_the_same_machine_lets_no_sender_confirm_a_jump` |

**Cost.** A boot forgets what only the note had shown.

The tester also showed what 1554 chose: with its note, an old copy still signs again a round with no slots that no witness saw.

## A stale draft satisfied the note

The same tester then lost a receipt that had left with no member present. The note had only its position, and one member's stale draft filled that with another transaction.
The note now has the id too, and a catch-up rejects a draft that contradicts it (`a_stale_draft_does_not_replace_a_receipt_that_only_the_run_note_knows`).
