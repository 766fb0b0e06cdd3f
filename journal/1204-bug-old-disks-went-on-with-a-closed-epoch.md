# 1204. Bug: old disks went on with a closed epoch, although the ledger answered

**Found by** an independent tester.

**Seen.** Three members came back on disks from before a change of committee, 0.3 s before the ledger. They stayed in the first epoch and confirmed hundreds of payments that never settled. If the committee had grown, they were only f of it.

**Cause.** The ledger's header was of an unknown epoch, so it was dropped as bad, yet it ended the wait for the ledger. The one request for closing proofs at the start had failed. The next was due only once the log stood still, and it never did.

**Fix.** Such a header informs nobody (R19), and keeps the member from joining its epoch. The member also asks for closing proofs from then on, even while its log grows (N12), which ends a fork that has begun.

**Tests.** `a_member_whose_ledger_shows_a_later_epoch_does_not_join` and `old_disks_that_go_on_with_a_closed_epoch_learn_of_its_end_from_the_ledger`. Both failed without the fix.

**Cost.** The header cannot be verified yet. So a ledger or Ethereum node that makes one up keeps a member from joining, or from coming back into sync, until its next true answer. It could already make the member refuse clients, by a mismatch.
