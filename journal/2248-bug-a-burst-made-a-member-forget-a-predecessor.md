# 2248. Bug: a burst made a member forget a predecessor in its own queue

**Found by** an independent tester. It was a regression of [2140](2140-bug-an-ordered-transaction-followed-a-mistyped-id-in-flight.md).

**How it showed.** In one call of 105,000 transactions, successors that were sent in order were refused as `out_of_order`.

**Cause.** The gateway forgot an id after 50,000 to 100,000 later arrivals, and then looked for it in the log. But a member admits up to 280,000 at once, so it could still be in the queue.

**Fix.** A generation of 50,000 ids stays while any of its transactions is unanswered. At most 16 stay, so that a few stuck transactions cannot fill the memory. That is more than all that may be in flight, and 8 s of peak load, the longest wait for the lane.

**Test.** `a_predecessor_in_flight_here_is_known_after_a_burst_of_others`.

**Cost.** A reference count for each transaction, and up to 42 MiB where it was 5. We did not measure throughput.
