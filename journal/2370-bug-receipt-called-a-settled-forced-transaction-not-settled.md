# 2370. Bug: `receipt` called a settled forced transaction "not settled"

**Found by** an independent tester. It is the mistake of [2281](2281-bug-a-slow-follower-lost-to-the-contract.md), in Rust.

**Seen.** On Ethereum, `receipt exit.lktx` of a settled ledger-only transaction exited with 5 while the follower was down, and for good once the follower had pruned the id. With `--wait` it never ended. On a stand-in that had pruned the id it said `pruned`, though `fate` found the settlement proof.

**Cause.** The look-up replaces the follower's error by the contract's forced proof, which is true but is never a settlement proof. `receipt` and `wait_settled` took that for "not yet".

**Fix.** `Client::settlement_proof` asks only the follower, and asks by the contract's slot if the id is pruned. `wait_settled` polls it, and `receipt` asks it before it says "not settled". After `pruned`, `receipt` searches the log as `fate` does.

**Tests.** `receipt_does_not_take_a_followers_refusal_for_an_unsettled_forced_transaction`, and the end of `assert_pruned_and_not_denied` for the stand-in.

**Cost.** While the follower is down, `receipt` says `unreachable` also of a forced transaction that truly is not settled.

**Follow-up.** An independent tester found that `receipt` still said `pruned` of a plainly forced transaction whose slot the follower served. The contract does not answer for one that the head has passed, so `receipt` went straight to `fate`. After `pruned` it now asks `settlement_proof` first, which costs up to two more look-ups and a call to the contract.
The tester also saw, by reading, that `settlement_proof` did not compare the id in the slot with the one asked for. Another id there is now a false proof.
The tests are `receipt_asks_by_slot_for_a_plainly_forced_transaction_whose_id_is_pruned` and `a_settlement_proof_found_by_slot_must_be_of_the_id_that_was_asked_for`.
