# 1600. Bug: one member informed old disks

**Found by** [1203](1203-bug-old-disks-contradicted-a-settled-confirmation.md), which left it open.

**Seen.** With the ledger silent, two of four members started on old disks beside one that was Byzantine, or had been cut off. Two final certificates conflicted.

**Cause.** One answer to its start informed a member (R19), which then informed the next. So a whole quorum rested on one member's word.

**Fix.** A member is informed by its peers only once the quorum that it joins by has answered. All of those are informed, so that quorum has at most one disk that nothing has checked. No message changes.

| answers needed, of 3f+1 members | a settled confirmation can be contradicted if | the ledger is needed after |
|---|---|---|
| 1, as before | one member lies or is behind | all have restarted together |
| f+1 | those that lie and those that are behind are over f | 2f+1 have |
| **2f** | f lie, and the f honest members that did not sign are the other answers | f+2 have |
| 2f+1 | never | f+1 have |

**What is left** is the third row's case. The member then sees just what it would after a plain restart with f others down. The last row closes it, but with four members and the ledger down,
one crash during a rolling restart would then stop the committee until the ledger is back. That is a choice for D10 and D21, and no impossibility.

**Tests.** `a_byzantine_member_does_not_inform_old_disks` and `a_member_that_was_cut_off_does_not_inform_old_disks` were the known issues.
`known_issue_f_byzantine_members_and_f_that_were_cut_off_inform_an_old_disk` has what is left.

**Cost.** If more than f+1 members restart together while the ledger is down, they wait for it. One operator's signal no longer lets all go on, as a Byzantine operator could send it.
Members of 0.2.0 answer every start, so any order of upgrade works.
