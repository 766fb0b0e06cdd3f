# 1462. A member that alone could not reach the ledger ignored its retention

**Found by** the work in [550](550-a-member-cut-off-from-the-ledger-never-pruned.md).

**The cause.** The rule for rounds that peers relay in time applied only to a filling disk.

**The fix.** It always applies. Such a round closed while the member was in sync, so it prunes no more than if it had reached the ledger.

**The test.** `a_member_that_alone_cannot_reach_the_ledger_prunes`. `members_prune_only_what_is_final_on_the_ledger` required the opposite, and now requires that this member prunes nothing beyond the round that it has.

**What it cost.** A spare copy that was kept by accident.
