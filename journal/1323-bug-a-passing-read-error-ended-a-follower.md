# 1323. Bug: a passing read error ended a follower

**Seen.** An independent tester made the reads of a follower's log fail for 4 s, and it exited. A process should end by itself only for a failed write or a fork. The ledger once exited likewise, on a failed read of `header-tree`.

**Cause.** The follower's checks waited out damage, but took a failed read as fatal. The ledger rebuilds its tree when it cannot add a header, but the rebuild read the same file.

**Fix.** The follower's checks of rounds, claims and duplicates wait and try again after either. The tree keeps the newest node of each level in memory, which is all that the next header needs, so a rebuild only writes.

**Cost.** A follower whose disk never reads again now stays up, and falls out of sync if it needs that data.

**Tests.** `checks_that_meet_a_read_error_are_tried_again` and `the_tree_can_be_rebuilt_while_its_file_fails_reads`.
