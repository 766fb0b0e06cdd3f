# 1458. Nodes waited for history in silence

**Found by** an independent tester, in several halts that logged nothing.

**The cause.** Each retry loop dropped its errors, and only a ledger that was catching up reported.

**The fix.** `base/src/stall.rs` watches a member or follower from outside those loops. If the same batch or round is lacking at two looks 10 s apart, it asks the sources itself, and reports their answers in the log, a second line of `/readyz`, and `waits_for_history`. `LarkspurWaitsForHistory` also covers a ledger's catch-up, and a ledger logs a batch that no archive repairs.

**The test.** `a_follower_that_waits_says_what_it_lacks_and_whom_it_has_asked`, `a_member_that_cannot_catch_up_says_what_it_lacks_and_whom_it_has_asked`.

**What it cost.** A script must compare only the first line of `/readyz`.
