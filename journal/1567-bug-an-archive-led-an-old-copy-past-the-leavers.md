# 1567. Bug: an archive led an old copy past the leavers

**Found by** the author of [1558](1558-bug-joiners-vouched-for-an-old-copy.md), who left it open.

**How it showed.** A follower archives batches before they settle. An old copy, or a restore, took such a closing batch. It would then count only joiners, who may never have seen the ledger.

**Cause.** Only posts waited for the leavers.

**Fix.** A catch-up applies the same rule to archived batches (G22f). A restore has nobody to hear, so it stops before a closing batch that no archived round settles, and leaves that to the running ledger (G29).

**Tests.** `an_old_copy_hears_the_leavers_before_it_takes_an_unsettled_change_from_its_archive` and `a_restore_stops_before_a_change_that_never_settled`.

**Cost.** If the leavers of a change that never settled are gone for good, a restored ledger too needs `--disown-once`.

## A round without slots can still be signed twice

The run note could demand every round that a client has read. But members cannot bring a round that closed while they were down, so one look at the status would make an old copy wait for its operator.
We kept the choice of [1554](1554-bug-an-old-copy-gave-a-slot-twice-on-the-same-machine.md), and built nothing. It is now a known issue. Next to try: keep the rounds that no quorum has synced beside the note.

## A second reading of 1558 to 1564

| suspicion | result |
|---|---|
| A joiner posts the closing batch before the ledger knows that it is old. | Wrong. A test showed that posts wait for the start. |
| A bad sector in some file of a ledger's store stops a start. | It held for every file (`a_start_goes_on_with_a_bad_sector_in_any_one_file_of_a_store`). The ledger's own three files still have no such test. |
| A kill while a pruned store is deleted stops the next start. | It held (`a_start_that_was_killed_while_it_deleted_a_pruned_store_can_be_repeated`). |

Assignments, the shares of the inbox and the run note were only read. That found no fault.
