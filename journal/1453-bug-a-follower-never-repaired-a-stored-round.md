# 1453. A follower never repaired a stored round

**Found by** an independent tester. One flipped bit failed from a tenth to all of its settlement proofs.

**The cause.** Nothing wrote an older round again, and every search that probed it failed.

**The fix.** A read that finds a round damaged or missing, and in no archive, makes it again from the ledger's round and the follower's headers, and checks its root.

**The test.** `a_follower_repairs_a_stored_round`.

**What it cost.** While the ledger is down, such a look-up takes 10 s to fail.
