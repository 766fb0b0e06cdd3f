# 1565. Bug: rebuilt indexes forgot a void

**Found by** the author of [1562](1562-bug-a-backlog-larger-than-the-disk-never-settled.md), whose fix caused it.

**How it showed.** A transaction was forced and sequenced, and its batch was pruned before the log absorbed that round. Each directory was then replaced in turn.
The ledger refused the absorbing batch as `bad_void`, so nothing settled. The test also showed a wrong answer: a look-up by id gave the void slot.

**Cause.** Only the stores' indexes knew the id, and a store that is filled from the other gets only the ids of kept batches. So it took no double fault: two moves were enough.

**Fix.** Before it prunes, the ledger saves such ids in `repeats`, which either directory passes to the other (G28).

| option | verdict |
|---|---|
| Keep such a batch. | Nothing after it could be pruned either, so one forced transaction would bring back the bug of 1562. |
| Search the archives for an unknown void. | A post, or a look-up, would wait for a lifetime of batches. |
| **Save the ids.** | Chosen. |

**Test.** `a_slot_is_void_though_both_indexes_were_rebuilt_after_its_batch_was_pruned`.

**Cost.** A new file, which exists only once there is such an id. A pruning ledger reads the unabsorbed rounds of the last lifetime once in each round, and prunes nothing more while it cannot. That was not measured.
