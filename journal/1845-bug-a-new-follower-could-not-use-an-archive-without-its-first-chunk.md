# 1845. A new follower could not use an archive without its first chunk

**Found by** an independent tester, by reading.

**Cause.** It waits for batch 1 unless it has `--skip-history`, which `--read-archive` excluded for no reason.

**Fix.** The two go together, and the follower serves from the archive what it has skipped.

**Test.** `a_new_follower_serves_an_archive_whose_first_chunk_has_been_deleted`.

**Cost.** Nothing.
