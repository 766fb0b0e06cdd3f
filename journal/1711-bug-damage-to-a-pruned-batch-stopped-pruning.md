# 1711. Damage to a pruned batch stopped pruning after a restart

**Found by** an independent tester. One bit rotted in a batch that every node had pruned. [1398](1398-leads-left-by-the-testers-of-the-fixes.md) has a ledger that once pruned nothing after its archive had lost old chunks, which fits this cause, though its log was not kept.

**Cause.** Logs are pruned by files, so they begin inside a chunk. After a start, a node wanted all of that chunk, and nobody could write it again.

**Fix.** A node checks only the batches and rounds from the start of its own log. If the object is lost, or damaged in that part too, the follower writes the batches that are left into it.
Its checksum stays wrong, so it is still reported, and is replaced if the rest turns up.
To take a partly pruned chunk as checked was rejected: a log may have begun midway, or before the archive was named.

**Test.** `damage_holds_up_only_a_node_that_still_has_the_damaged_batch`, `a_log_that_begins_in_a_lost_chunk_is_archived_as_far_as_it_goes_and_then_pruned`.

**Cost.** None. If that chunk's `headers/` is lost too, the node has the last copy of its batches, and keeps them.
