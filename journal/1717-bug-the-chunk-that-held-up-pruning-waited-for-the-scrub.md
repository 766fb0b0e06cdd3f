# 1717. The chunk that held up pruning waited for the scrub

**Found by** a review ([982](982-what-a-second-look-at-the-archive-found.md)). A pass takes a day and a half for each terabyte, and the waiting node's disk fills meanwhile.

**Cause.** The archive's writer did not know what other nodes waited for.

**Fix.** Members and the ledger give `awaited_height` in their gRPC status. Every 10 s the writer asks for it, and repairs that chunk, its rounds, and any run of losses after it.
A false height only costs reads, at the scrub's pace. Nodes of 0.2.0 give none, and wait as before.
The scrub also repeats a request that fails, before it counts a loss.

**Test.** `the_chunk_that_a_node_waits_for_is_repaired_ahead_of_the_scrub`.

**Cost.** One call to each source and to the ledger every 10 s.
