# 2281. Bug: a slow follower always lost to the contract

**Found by** an independent tester. It came with [2187](2187-bug-a-follower-could-withhold-a-forced-proof.md).

**Seen.** On Ethereum, TypeScript's `waitSettled` never ended for a settled ledger-only transaction, if the follower or the node took 2.5 s to answer. That of 0.2.0 ended in 3 s.

**Cause.** Each poll gave the follower 2 s, and then took the contract's forced proof, which is never a settlement proof. `inclusion` did the same in Python and TypeScript, even if the follower had answered while the contract was read.

**Fix.** `waitSettled` and `waitHonoured` ask only the follower, as Python's do. `inclusion` prefers a final answer of the follower that has come by the time that the contract has been read.

**Tests.** "A slow follower's settlement proof is waited for" in TypeScript, and `test_a_settlement_proof_that_comes_while_the_contract_is_read_is_preferred`.

**Cost.** None. With a slow follower and a fast node, one call of `inclusion` still gives the forced proof, which is true and final.
