# 1702. A wiped follower made an unmounted archive anew

**Found by** the authors of earlier fixes ([1253](1253-what-the-fixes-to-archives-and-copies-left-open.md)). 

**Cause.** Only the follower's own directory recorded that the archive exists.

**Fix.** The network is a second witness. If nobody supplies the first batch, nodes have pruned by some archive, so the follower takes no empty directory for a new one.
The check also takes only one of the runtime's threads, should the mount hang.

**What remains.** While somebody still has the first batch, this start has the same inputs as the first start of a new follower with a new archive. Telling them apart takes the operator's word at every first start,
which would break each set-up that follows the manual. That is a choice, and the case keeps its expected failure.

**Test.** `a_wiped_follower_begins_no_archive_in_an_empty_directory_once_the_log_is_pruned`.

**Cost.** To begin an archive that can never have the first batch, an operator must create `mounted`.
