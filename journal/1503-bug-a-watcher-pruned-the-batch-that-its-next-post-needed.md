# 1503. Bug: a watcher pruned the batch that its next post needed

**Found by** an independent tester.

**Seen.** The last settled batch ended a log file, and nothing was posted for longer than the retention. After a restart the watcher paid to close rounds, and settled nothing.

**Cause.** A post has the path of the settled header, which comes from that batch's checkpoint. The watcher released every settled batch.

**Fix.** On Ethereum a watcher keeps the last settled batch. A directory that has lost it heals too: the call that posted that header has the same history, and the contract's settled root verifies it.

**Rejected.** The next batch's checkpoint. It has merged the very subtrees that the path needs, unless the height is odd.

**Test.** `a_restarted_watcher_that_has_pruned_the_settled_batch_posts_again`. It covers the healing. Only the tester's script has shown that the batch is kept, as that takes a log file which ends at a chosen batch.

**Cost.** A watcher may keep one more log file.
