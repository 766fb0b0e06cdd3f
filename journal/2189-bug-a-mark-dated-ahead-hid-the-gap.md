# 2189. Bug: a mark that was dated ahead hid what a copy lacked

**Found by** an independent tester, in all three SDKs. A wallet whose mark was eight hours ahead paid a key again after a restore.

**Cause.** The search began from the later of the mark's time and the newest payment, though nothing checks the first.

**Fix.** The mark's time counts only if no payment does, and is never later than the clock of the process that gives the identity.

**Test.** `a_wallet_that_was_made_by_a_fast_clock_searches_from_its_last_payment`, in all three SDKs.

**Cost.** None.

**Left.** If that process's own clock was fast too, and no payment counts, the search still begins too late.
