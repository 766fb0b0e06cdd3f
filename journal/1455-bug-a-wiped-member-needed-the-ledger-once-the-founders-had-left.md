# 1455. Once the founders had left, a wiped member needed the ledger

**Found by** an independent tester. With the ledger down, it stayed in the first epoch beside three ready peers.

**The cause.** It asked only the ledger and the first committee's addresses.

**The fix.** Each member offers its closing proofs to a peer that has no link to it, as in [1454](1454-bug-the-named-follower-never-found-a-committee-that-it-missed.md).

**The test.** `once_the_founders_have_left_a_wiped_member_needs_no_ledger`.

**What it cost.** One call every 2 s while a link is down, and the exposure that 1454 describes.
