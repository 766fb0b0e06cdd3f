# 1506. Bug: late finality made every round unverifiable

**Found by** an independent tester.

**Seen.** With `finalized` 140 blocks behind, `verify` failed for a proof that it had just accepted.

**Cause.** Every read was a call at the finalized block, and a default geth keeps the state of 128 blocks.

**Fix.** If that call fails, all three SDKs call at the latest block, and count only what `closedInBlock` or an event places at or before the finalized one (U2). They find the newest final round by bisection. This also replaces the rule for blocks from before the deployment ([1262](1262-bug-an-empty-eth-call-made-a-settled-transaction-dead.md)).

**Rejected.** Always to call at the latest block. Every poll would then take a bisection, and always rest on the assumption below.

**What it assumes.** That a node's latest block descends from its finalized one, if it is higher. Behind a balancer, that fails only if a backend follows a fork past a finalized block, which is a node that lies.

**Tests.** `a_round_can_be_checked_while_finality_is_late`, `without_the_finalized_state_just_what_is_final_counts`, `test_ethereum_node.py` and `ethereum-node.test.js`.

**Cost.** Nothing on an ordinary day. During a stall, about 20 more calls for the newest round, which Rust makes once for each finalized block.
