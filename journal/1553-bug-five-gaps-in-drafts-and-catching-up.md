# 1553. Bugs: five gaps in drafts and catching up

**Found by** independent testers, from reading ([1398](1398-leads-left-by-the-testers-of-the-fixes.md)).

| cause | fix | test |
|---|---|---|
| A member that was served as the public got no draft, and dropped its last, for which it may have been counted. | It keeps a draft until that is released, replaced or disowned. | `a_member_that_is_served_as_the_public_keeps_its_draft` |
| A start knew the slots of only its last round. Earlier unreleased rounds were released though no member had their transactions. | It loads up to 29 rounds that the log has not absorbed. | `after_a_start_members_are_sent_the_transactions_of_every_unreleased_round` |
| The loss of one `catching-up` looked like a true directory beside an old one, and ended the catch-up with no quorum. | A level directory gets the file back if it is the partner of the last run ([1551](1551-bug-an-interrupted-copy-took-the-place-of-a-last-copy.md)). Giving it to any level one failed the test of the true directory. | `a_copy_at_its_target_still_waits_for_a_quorum_after_one_directory_has_lost_that_file` |
| An old copy could not verify headers of a later epoch, so it went on without those batches, and without the successors. | It waits for the end of its epoch if f+1 members show such a header, for as long as posts come. One member's word could hold it for ever. | `an_old_copy_waits_for_the_batches_of_members_whose_logs_are_in_a_later_epoch` |
| A stale draft began a catch-up after a plain restart, which stops forcing while the committee is silent. | One that a closed round rules out is disowned at once. | `a_draft_that_a_closed_round_rules_out_begins_no_catch_up` |

The last remains for a restart within the very round in which a catch-up went on without that draft. The directory is then an exact old copy of one that had released it, so it must wait.

**Cost.** A start may read, and hold until its next round, up to 174 MiB of forced transactions.

**Two leads break no promise.** The guard of last copies refuses a start though an archive has the batch: that loses nothing, and the refusal says how to go on.
A member of 0.2.0 overwrites a `ledger-seen` of version 2: it then does not vouch, as after the loss of that file, and no change of ours can reach a released program.
