# 1240. A wiped follower never read its own archive

**Found by** an independent tester. On Ethereum, the follower that the committee file names lost its disk after members had pruned batch 1. Its log stayed empty, the network had no settlement proofs, and it logged no warning.

**Cause.** It caught up only from `--read-archive`, and never from `--archive`. When a member said `pruned`, its feed turned to the ledger's URL, which was the follower itself, and waited there.

**Fix.** When the feed has given nothing for 10 s, the follower also asks its own archive, and takes closing proofs from there. So does a watcher, and a follower that was only away.
While nobody gives the next batch, it logs `the log stands still` once a minute, with the height and whom it asks, and `LarkspurFollowerStalled` fires.

Reading its own archive first was rejected. That may hold the losing side of a fork, and a store that hangs would hold up every start.

**Tests.** `a_wiped_follower_reads_its_own_archive_if_nobody_else_serves_the_log`, `a_follower_that_nobody_gives_its_next_batch_says_so`.

**Cost.** The 10 s, and one request every 10 s while the committee is silent.
