# 1851. A late mount stranded a wiped follower

**Found by** an independent tester. Its archive lacked an old chunk, and it waited for batch 1 until it was restarted.

**Cause.** It took the empty place for a new archive, and remembered that its log begins at height 1.

**Fix.** It remembers that only if the archive is present (X14), and otherwise chooses again every 10 s.

**Test.** `a_wiped_follower_finds_its_start_in_an_archive_that_is_mounted_late`.

**Cost.** Nothing. While the ledger reads the same unmounted archive, the follower says that it lacks batch 1, and does not name the volume.
