# 3255. Bug: f liars and f stragglers informed an old disk

**Found by** [1600](1600-bug-one-member-informed-old-disks.md), which left it open as a choice. It was the first known issue in the README.

**Seen.** With the ledger silent, one member started on an old disk. The only peers that answered were f Byzantine ones, and f that had been cut off before a settled confirmation. With it they made a quorum, and certified something else.

**Cause.** Peers informed a member (R19) once they made a quorum with it. That counted the very disk that was in doubt.

**Fix.** It is the last row of the table in 1600. A certificate has a quorum of signers, so any set of peers that is f+1 larger than the members outside a quorum has an honest signer. A member now waits for that many answers. That is 2f+1 of 3f+1, and for other sizes it may be no more than before: three of five. No message changes.

**Cost.** With the ledger down, a restarted member waits if f others are down or waiting. So the committee now needs the ledger after f+1 members have restarted or lost their disks together, where that took f+2. With four members, one crash during a rolling restart stops it until the ledger or that member is back.
The operators' signal must now reach a quorum of members, where 2f did. The runbook first says to bring back the ledger or a member, since the signal gives up this safety.

**Tests.** `f_byzantine_members_and_f_that_were_cut_off_do_not_inform_an_old_disk` was the known issue.

Fourteen tests had a restarted member join by two peers of three with no ledger. Each is kept as it was, and is now expected to fail, under the known issue of members that wait for the ledger. Each also runs with a ledger that answers, a third peer that answers, or one more signal, so that what it was written for is still checked.
The three stories of `play` in `old_disks.rs` would have ended early and passed, so they run both ways too.
