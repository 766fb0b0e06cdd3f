# 1719. An archive of what is settled was called behind

**Found by** an independent tester. With rounds of 12 minutes, `LarkspurArchiveBehind` paged for a healthy follower with `--settled-only`.

**Cause.** Until its first chunk, the lag was the time since its start.

**Fix.** Such a follower's lag goes by the last round, and is 0 until a whole chunk is settled.

**Test.** `an_archive_of_what_is_settled_is_not_behind_before_a_chunk_is_settled`.

**Cost.** None.
