# 1718. No alert covered a watcher's archive

**Found by** a review ([1253](1253-what-the-fixes-to-archives-and-copies-left-open.md)).

**Cause.** The rules named only the follower's metrics.

**Fix.** Each of the five names both.

**Test.** `the_alerts_cover_an_archive_that_a_watcher_writes`.

**Cost.** None.
