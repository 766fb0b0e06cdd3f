# A record that never left made an old directory count as diverged

**How it showed.** An independent tester cut the power when a round's record had reached one disk only, started the ledger without that disk, and then put it back. Every start said `have diverged`.

**Cause.** Any two intact records that differed were a divergence, also if one lay beyond its own commit point. Where the other directory had no record at that offset, the stray one was adopted, though the ledger had gone on without it.

**Fix.** A start disregards such a record, and sets it aside once every check has passed (G23). A commit point can be stale, so that alone is not enough: it must be the only record beyond it, as an interrupted write leaves no more,
and the other directory must have committed something that this one lacks.

**Tests.** `a_record_that_never_left_is_set_aside_if_the_other_directory_went_on_without_it`. The two after it hold the limits of the rule.

**A relative.** Another tester's random power cuts also interrupted the other directory's first record, so neither had committed anything, and the start still said `have diverged`.
If the commit points are equal and the two sole records differ, both are now set aside (`rival_records_of_which_neither_left_are_both_set_aside`). The cost below applies to these too.

**Cost.** Two directories that have truly diverged, one of them by a single record, are no longer refused if that one has also had its `batches/` put back to just before that record. The record is then in `set-aside/`, and a witness that holds it stops the ledger (G22).
