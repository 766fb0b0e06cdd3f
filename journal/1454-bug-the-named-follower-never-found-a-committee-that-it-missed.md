# 1454. The named follower never found a committee whose change it missed

**Found by** an independent tester. Settlement proofs and the archive stopped, and new clients were locked out.

**The cause.** Closing proofs could only be pulled, and every address that the follower knew was gone or its own. The contract has keys, and no addresses.

**The fix.** Members push them, by the new `Handover` service (N12). The receiver takes only a verified proof that closes its newest epoch, so an offer cannot bring a rival of one that it has. Holding leavers until the follower has the proof would not help a follower with an empty disk.

**The test.** `the_named_follower_that_misses_a_change_finds_the_committee`.

**What it cost.** After a first change on Ethereum, each member makes one small call every 2 s. Whoever holds a retired quorum's keys no longer needs a retired address to show a false closing proof to a node that has an empty disk. Older releases answer `UNIMPLEMENTED`, so the order of an upgrade does not matter.
