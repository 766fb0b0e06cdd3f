# 2220. Bug: a wiped member refused the true archive

**Found by** an independent tester, as a regression of [2121](2121-bug-nodes-pruned-by-an-archive-under-a-mount-point.md). A member and the follower were wiped, and started before the archive's volume was mounted. After the mount, that member never pruned again.
Likewise, a node that saw a copy of an archive before its `mounted` arrived refused the finished copy.

**Cause.** A node kept to the first archive that it saw in a place. Nothing in two random ids says which is the true one.

**Fix.** What lies under a mount point was begun while the true archive was away, so the true one is the earlier. A writer now puts the ledger's newest round after the id, and a node accepts a change to an archive with a strictly earlier round.
An archive without a marker is noted with the round of its `head`, and not at all until it has one. The marker of a copy has an earlier round than that. That of an archive begun in the place of one of 0.2.0 has not.

**Rejected.** A date by the writer's clock is always at hand, but a rebuilt machine with a slow clock would then pass its archive off as the earlier, and lose data.
To wait for the ledger would keep a new follower from writing the archive from which that ledger is to be restored.

**Tests.** `a_node_that_first_saw_an_archive_under_a_mount_point_accepts_the_earlier_one`, `a_node_that_saw_a_copy_before_its_marker_accepts_the_finished_copy`, `a_follower_dates_a_new_archive_by_the_ledgers_newest_round`.

**Cost.** A new archive waits up to 3 s for a silent ledger. Until an archive of 0.2.0 has its first `head`, nodes accept any other in its place.

**Still open.** Without both dates, or with equal ones, the node still refuses, with an alert, until the operator empties `mounted`. That loses nothing.
The first case passes on real processes. The tester's script for the copy still fails. It copies an archive of about one chunk, whose `head` has probably yet to pass the archive's date, but we did not check that.
