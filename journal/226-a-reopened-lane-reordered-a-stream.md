# 226: A reopened lane reordered a stream

**How it showed.** Seeds 3619007823 and 2608001811 broke `StreamOrder`, with no attacker involved.

**Cause.** A member restarts with its clock set back, so a bundle from before the restart has the higher incarnation. One block names the new bundles and then the old one.
The member saw only that its incarnation was overtaken, and sent all of its bundles again. A transaction that the block had excluded as too long-lived
could pass the second time, after later ones of its stream had their positions.

**Fix.** The member sends again only what the overtaking batch neither contains nor would exclude, and refuses what it would exclude (L2).

**Tests.** `a_lane_that_reopens_keeps_its_streams_in_order` plays those seeds, and `a_lane_that_is_overtaken_sends_again_only_what_the_batch_neither_placed_nor_excluded` has a batch without its block.

**Cost.** A transaction that the block did not name may be refused a moment sooner than it would have been judged.

**What failed.** The first fix read the block to see which bundles it named. A member that takes the batch from a peer or the ledger has no block.
