# 1920. Bug: a paused member said `expired` of what had been forced

**Found by** a review ([1740](1740-a-second-review-of-what-we-called-impossible.md)), as the rest of [1602](1602-bug-a-paused-member-denied-from-its-old-log.md).

**Seen.** For 2.5 s after its virtual machine woke, a member said `expired` of a transaction that had got a position during the pause. Its gRPC health check said `SERVING`, while `/readyz` did not.

**Cause.** Both went by the lease of R7, which the member times by its own clock.

**Fix.** Both wait for a question to a quorum that is later than the request. There were three ways to `expired`:

| the transaction | now |
|---|---|
| had expired on arrival | The member asks, and then looks it up. |
| expires while it waits | It goes on waiting, so that later batches can confirm it, until the quorum has answered and its batches are matched. |
| is left out of a batch by the replica | That no longer answers it, unless with `clock_ahead`. It expires as in the row above. |

**Tests.** The four in `crates/member/tests/gateway/paused.rs`. Each failed first.

**Cost.** `expired`, the health check, and the proof for a repeat that has expired each take a round trip to a quorum, and under load the time until the blocks in flight are final. After 2.5 s with no quorum, the answer is `stalled` or `NOT_SERVING`.

**What is left: the status.** A member that has just woken has the same memory, clocks and messages as one that was never paused. So no answer that is given without waiting for a peer can differ between the two.
The status would have to wait too, or never say "in sync". The SDKs of 0.2.0 time it to find the nearest member, and a quorum's round trip would drown that measure. We did not build either.
