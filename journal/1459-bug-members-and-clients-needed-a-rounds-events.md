# 1459. Members and clients could not get a round whose events their node had dropped

**Found by** a review.

**The cause.** Only followers gave their archives to the Ethereum backend, and the fate of a ledger-only transaction came from events alone.

**The fix.** A member gives its `archives` too. A client whose node fails takes the follower's proof, which it checks against the contract's digest of the round.

**The test.** `a_client_learns_a_fate_whose_events_its_node_has_dropped`. The member's part has no test of its own.

**What it cost.** Nothing.
