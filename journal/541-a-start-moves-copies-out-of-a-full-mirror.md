# 541. Moving copies out of a full mirror: tried and undone

**The bug, which stays open.** [Journal 475](475-copies-give-way.md) left it, and a review of the known issues found that no fix had been tried. If something else has filled the mirror and the log is lost, a start cannot write `safety.1`.
It cannot delete copies either, as they may be the last (`known_issue_a_start_fails_on_a_full_mirror_if_the_log_has_none_of_its_copies`).

**What we tried.** In "store: a start moves the copies that the log lacks out of a full mirror", such a start moved copies to the data directory until the mirror had 64 MiB of room, and synced each there first.
We argued that this gave up nothing that the member would have kept. That was wrong: a member that cannot start keeps its copies.

**How an independent tester broke it.** The ledger was down, 500 transactions were confirmed, and every member lost its data disk. Another program kept each mirror full, and took whatever room was freed.
Each start moved all 507 copies to `data`, on the bare mount point, failed anyway, and said that nothing had been changed on disk. The operator then put empty data disks in place.
In both of two runs, none of the 500 settled. Without the move, all did.

**Why it is undone.** The old bug only makes a start fail until the operator frees some room, and the fix could lose confirmed data. The tester suggested moving less, and stopping when a move gains no room.
We did not build that, as any move leaves a batch only on the disk whose loss the mirror is there to survive.

**The quota stays open too**, and now has a test: `known_issue_copies_do_not_give_way_under_a_quota`. Setting a real quota takes privileges, so the test mounts a small file system over the open mirror. Writes then fail while the disk reports room, as under a quota.

We tried one fix for it, and did not keep it. When a body did not fit, the writer cut off the torn record, gave up 64 copies and wrote it again. The test's commit then succeeded. But the background took the room for copies again,
and 4 s later `safety.1.next`, which every start writes, could not be created. Every write to the mirror would need that treatment, also before a start has read its log. Reading the quota takes `quotactl`, and so unsafe code.
