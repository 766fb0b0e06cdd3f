# 571. A member waits for ids that it may forget

**How it showed.** An independent tester restarted a member without its oldest log file, whose ids had long expired. Its peers had pruned those batches, and the ledger was down.
It did not vote or serve until 2 s after the ledger's return. With the file, it was ready in 2 s without the ledger.

**Cause.** `Ids::is_complete` is false while any batch's ids are unknown, however old. Deriving, fetching, pruning and being in sync all need it (R9).

**Not fixed, and no fix was built.** The candidate is to leave out a batch whose last possible expiry is below what the index may forget (S5). But that permission takes effect only once a later entry is on disk (W9),
and pruning and the rebuilding of runs rely on the same test. A mistake there could give one transaction two positions, while this bug costs only the availability of a member with a damaged disk.

**Test.** `known_issue_a_member_waits_for_a_damaged_batch_whose_ids_may_be_forgotten`, of the store.

**Remedy.** Bring the ledger back, or treat the member as one with a lost disk. It then starts after those batches (R4).
