# 1410. Bug: a lagging Ethereum node brought back a void slot

**Found by** an independent tester of entry 1271. With the follower down, and one of a provider's nodes behind, `fate` gave a void forced slot as the bound in 7 calls of 40.

**Cause.** It read the slot, its round and the settled head in three requests. An older head in the third counted as "the head has not passed".

**Fix.** The request for the slot also gives that block's newest round. `OnContract` carries it, and both later questions are judged by it.

**Test.** `a_lagging_node_does_not_bring_back_a_slot_that_the_settled_head_has_passed`.

**Cost.** None: it is one request fewer. A node that is behind in every request still gives what was true at its block, marked as a bound.
