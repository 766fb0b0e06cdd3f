# 3311. Bug: `restart gather` held the whole backlog in memory

**Found by** a review, by reading.

**Cause.** It read every unposted batch before it posted any.

**Fix.** It posts whenever it has read 64 MiB. With 6,000 unposted transactions of 60 kB, its peak resident memory fell from 413 MiB to 129 MiB, in one run of each.

**Left.** Batches after a lost one cannot be posted. They go in the plan, and every step still holds all of those in memory.

**Cost.** Two more status requests for each 64 MiB.

**Test.** None measures the memory. The restart's system tests cover the posting, with backlogs under 64 MiB.
