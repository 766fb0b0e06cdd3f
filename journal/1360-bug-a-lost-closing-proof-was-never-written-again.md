# 1360. A lost closing proof was never written again

**Found by** an independent tester, in two forms. With one flipped bit in `epochs/`, a follower on an empty disk archived nothing again. 0.2.0 repaired that, and [1241](1241-bug-a-repair-stopped-an-archive-for-good.md) broke it.
And after a bucket's rule had deleted old `batches/` and `epochs/`, members and the ledger that restarted never pruned again.

**Cause.** A closing proof was written only as part of its batch's chunk, though every later chunk needs it. A starting writer needs it to check the archive's last certificates, before any repair runs. In the second form nobody had that chunk.

**Fix** (X12). Any attempt that fails on a missing or damaged closing proof first writes the follower's own copy. A loop of its own checks them all, since a running follower remembers the committees and would not notice, and a pass of the scrub can take days.

Checking them in each chunk's read-back was rejected: that costs a request for each epoch and chunk, and a follower with no retention reads nothing back.

**Tests.** `a_wiped_follower_repairs_the_closing_proof_that_the_archives_end_needs`, `a_lost_closing_proof_is_written_again_though_nobody_has_its_batch`.

**Cost.** Less than one more request a second, and none before the first change of committee.
