# 3303. Bug: a restart seated spares on the dropped branch

**Found by** an independent tester.

**Seen.** All members lost their disks, and two spares held the unposted batches. `approve --new-config` accepted both. The restart dropped those batches, the spares halted at the fork, and the new committee had no quorum.

**Cause.** `approve` checked only that a new member had a safety state. The manual did not mention spares.

**Fix.** `approve` refuses a new member with any batch that the ledger lacks, and says to gather it. No flag overrides that: even if the plan has the batch, the bridge has another header. The manual has spares and leavers gathered in step 1. Their files are now named after their keys, as all were called `standby.lkrb`.

**Cost.** A spare with batches after a lost one cannot be seated, and needs new keys and directories.

**Test.** `a_spare_is_not_seated_with_batches_that_the_ledger_lacks`.
