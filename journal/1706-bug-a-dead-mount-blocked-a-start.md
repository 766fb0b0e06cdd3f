# 1706. A dead mount under an archive blocked a start

**Found by** the authors of earlier fixes ([1253](1253-what-the-fixes-to-archives-and-copies-left-open.md)). 

**Cause.** The start resolved, listed or made the directory on its own thread, with no timeout.

**Fix.** Another thread does that. After 2 s without progress the node starts, with the links that were followed until then. That holds for followers too.

**Test.** `a_dead_mount_under_an_archive_blocks_no_start`.

**Cost.** Such a start takes up to 4 s longer for each dead archive.
