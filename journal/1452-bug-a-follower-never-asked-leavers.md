# 1452. A follower never repaired its archive from members that were leaving

**Found by** an independent tester. Leavers held the last copy, and stayed `leaving` for good.

**The cause.** A follower's sources were the newest committee alone.

**The fix.** It also asks the members of the batch's epoch and of each later one. Retired keys may leak, so the batches must lead to the next header in its log or archive, and a source whose batch does not is left out.

**The test.** `the_scrub_asks_members_that_are_leaving`. No test has a false leaver.

**What it cost.** A batch that nobody has costs a call to each of those addresses at each attempt.
