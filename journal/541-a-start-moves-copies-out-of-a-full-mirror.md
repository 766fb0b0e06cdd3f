# 541. A start moves copies out of a full mirror

**How it showed.** [Journal 475](475-copies-give-way.md) left this open, and a review of the known issues found that no fix had been tried. If something else had filled the mirror and the log was lost, a start could not write `safety.1`.
It could not delete copies either, as they might be the last.

**Fix (W20).** Such a start moves copies to the data directory until the mirror has 64 MiB of room. Each is synced there before it is deleted from the mirror, so a crash leaves one or both.
That gives up nothing that the member would have kept: it was going to fetch these batches into its log, on the same disk, and the full mirror would then have given up their copies.
Nothing moves while the data directory has less than 256 MiB of room, and so nothing does if both are on one disk.

**Tests.** `a_start_succeeds_on_a_full_mirror_if_the_log_has_none_of_its_copies`, which was the known issue, and `copies_that_were_moved_out_of_a_full_mirror_go_once_they_are_settled` both failed before the fix.

**Cost.** Such a start takes two syncs for each copy that it moves, which we have not measured. Until it settles, a moved batch is on the log's disk twice, and is lost with that disk.

**The quota stays open**, and now has a test: `known_issue_copies_do_not_give_way_under_a_quota`. Setting a real quota takes privileges, so the test mounts a small file system over the open mirror. Writes then fail while the disk reports room, as under a quota.

We tried one fix, and did not keep it. When a body did not fit, the writer cut off the torn record, gave up 64 copies and wrote it again. The test's commit then succeeded. But the background took the room for copies again,
and 4 s later `safety.1.next`, which every start writes, could not be created. Every write to the mirror would need that treatment, also before a start has read its log. Reading the quota takes `quotactl`, and so unsafe code.
