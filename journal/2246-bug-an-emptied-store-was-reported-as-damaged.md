# 2246. Bug: a store that the ledger had emptied was reported as damaged

**Found by** an independent tester, in two runs.

**How it showed.** A pruning ledger was killed while it filled a directory. Its next start said "the log had been synced up to byte 4096 here, but ends sooner". Nothing was lost.

**Cause.** The ledger empties a store that ends before the other begins. The safety state stays, and still says where the log ended, so opening the store found a lost tail (W3). The kill only left such a store behind: an old directory does the same, and so does a restore that passes over lost batches.

**Fix.** The file `emptied` exists from before the first deletion until the safety state has been written again, and nothing is reported meanwhile. It changes no decision, so a stale one can destroy nothing.

**Test.** `a_log_that_its_owner_has_emptied_is_not_reported_as_damaged`. We did not repeat the tester's run, which had no script.

**Cost.** True damage that is first found in that one opening is repaired without a report.
