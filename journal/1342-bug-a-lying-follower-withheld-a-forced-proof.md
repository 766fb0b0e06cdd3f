# 1342. Bug: a lying follower withheld a forced proof

**Seen.** An independent tester answered look-ups on Ethereum with the true receipt, or with junk, while the committee was silent. `force --wait` and `fate` never gave the forced proof.

**Cause.** The client turned to the contract only if the follower refused, or knew nothing.

**Fix.** It asks the contract after every answer that is not a verified final proof. A wait by id also goes on to its look-up if the follower gives no status.

**Cost.** Each look-up by id that is not final calls the Ethereum node, and fails if that is down.

**Test.** `a_lying_follower_cannot_withhold_a_forced_proof`.

An independent tester then found that `fate --own-follower` failed at that follower's status, before it asked the contract. The status now matters only if nothing is found
(`ones_own_follower_that_is_down_does_not_withhold_a_forced_proof`).
