# 2180. Bug: a slow clock ended a copy's search early

**Found by** an independent tester, in all three SDKs. A restored wallet whose clock was ten minutes slow at its first call said that a paid key was cancelled, and paid another again, in 5 of 5 runs. A machine that is resumed from a snapshot has such a clock.

**Cause.** The end of the search was the wallet's own time plus the greatest lifetime, and the first caller fixes it for good.

**Fix.** The wallet first asks the members for their status, until f+1 that are in sync have shown a certified header. It takes the newest log time, or its own clock if that is later.

**Rejected.** The ledger's newest round. It can be twelve minutes old, and older on Ethereum, which is longer than a lifetime.

**Test.** `a_copy_takes_the_time_and_the_greatest_lifetime_from_the_network`, in all three SDKs.

**Cost.** A copy must reach f+1 members once before it can pay, force or cancel a new key, unless its owner vouches for it. The ledger alone used to be enough.
