# 1558. Bug: joiners that had never seen the ledger ended its catch-up

**Found by** an independent tester. Three members synced five receipts, and were replaced while the ledger was down. It came back on old copies while those three were paused, and gave a slot again.

**Cause.** Release had counted a quorum of one epoch. The old copy took the closing batch, and then counted a quorum of the next, which need not overlap.

**Fix.** A catch-up refuses a post of a closing batch until a quorum of that epoch has called (G22f). It need not wait if a round settles that batch, as the successors then released that round. Only then may leavers be gone.

**Test.** `an_old_copy_hears_the_leavers_before_it_takes_a_change_that_never_settled`.

**Cost.** If such leavers are gone for good, the operator must disown what they held. A closing batch that comes from an archive is not held back, as a restore has no members to hear.

## A stale draft after a plain restart

The same tester showed what [1553](1553-bug-five-gaps-in-drafts-and-catching-up.md) had left: forcing stopped after a restart within the round in which a catch-up had gone on without a draft.
The run note now says that a quorum was heard, so that is left only after a boot (`a_draft_that_the_last_run_went_on_without_begins_no_catch_up`).
