# 1616. Bug: probes for pruned batches waited for a timeout

**Found by** the check of promises ([585](585-probes-for-pruned-batches-wait-for-a-timeout.md)).

**Seen.** With the ledger down, a wiped member took up to 28 s to find where its log starts.

**Cause.** Each probe of a pruned batch waited 2.5 s or more, though peers said at once that they lacked it.

**Fix.** The search passes over a probe once f+1 peers that have caught up say so (R4). After the second, the others that it needs are asked together. No message changes.

Entry 585 feared that f liars and one honest member that is behind could make the search skip a batch again and again. So only probes of the bisection count, which are settled, and a peer that is catching up does not.
No height is passed over twice in this way. If the search comes back to one, it waits as before.

**Test.** `a_wiped_member_does_not_wait_for_pruned_batches_while_the_ledger_is_down` was the known issue. It has four members.

**Cost.** Two liars can make a member fetch f−1 more copies of a probe.
