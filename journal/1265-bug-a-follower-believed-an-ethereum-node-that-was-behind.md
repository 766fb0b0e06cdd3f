# 1265. Bug: a follower believed an Ethereum node that was behind

**Found by** an independent tester.

**Seen.** The follower's node stopped at round 1, and went on answering. With the contract at round 8, the follower said `not_found` of a payment from round 3, and logged nothing.

**Cause.** Any answer about the newest round counted as the ledger's present state. That holds only for the stand-in.

**Fix.** To be level, a follower needs two more things. It must show the last round that its log has absorbed, which catches a node whose finality alone is stuck.
And its node's latest block must be recent, which catches a stuck node when the committee is silent, or uses the same node. It logs a warning for the second.

**Rejected.** The age of the finalized block, as finality may really be late. The age of the newest round, as nobody need close one.

**What stays.** For up to a minute, a node that has just stopped looks like a chain that has missed some slots. So does, without limit, one that takes blocks and misses their finality. If no member brings the round either, nothing that the follower can see shows it.
That makes nothing dead: a client takes a denial only after the follower has shown the round that decides the transaction (U6).

**Tests.** `a_follower_denies_nothing_while_its_log_has_a_round_that_its_node_lacks` and `a_follower_with_no_member_denies_nothing_while_its_node_gets_no_new_block`.

**Cost.** Two more requests to the node at each poll. A follower whose clock is a minute fast denies nothing, and nor does one whose chain makes no block for a minute.
