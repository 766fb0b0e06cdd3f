# 2370. Bug: `receipt` called a settled forced transaction "not settled"

**Found by** an independent tester. It is the mistake of [2281](2281-bug-a-slow-follower-lost-to-the-contract.md), in Rust.

**Seen.** On Ethereum, `receipt exit.lktx` of a settled ledger-only transaction exited with 5 while the follower was down, and for good once the follower had pruned the id. With `--wait` it never ended. On a stand-in that had pruned the id it said `pruned`, though `fate` found the settlement proof.

**Cause.** The look-up replaces the follower's error by the contract's forced proof, which is true but is never a settlement proof. `receipt` and `wait_settled` took that for "not yet".

**Fix.** `Client::settlement_proof` asks only the follower, and asks by the contract's slot if the id is pruned. `wait_settled` polls it, and `receipt` asks it before it says "not settled". After `pruned`, `receipt` searches the log as `fate` does.

**Tests.** `receipt_does_not_take_a_followers_refusal_for_an_unsettled_forced_transaction`, and the end of `assert_pruned_and_not_denied` for the stand-in.

**Cost.** While the follower is down, `receipt` says `unreachable` also of a forced transaction that truly is not settled.
