# 2191. Bug: a kept search remembered a void slot

**Found by** an independent tester. After pruning, a payment that had been both confirmed and forced stayed unknown for the life of the process, if that had first finished an earlier payment of the same sender.

**Cause.** The earlier search had read the round with the forced slot, but not yet the batch with the true position. The first find was kept.

**Fix.** The earliest position is kept, in all three SDKs.

**Test.** `a_position_in_the_log_displaces_a_forced_slot_that_was_read_before`.

**Cost.** None.
