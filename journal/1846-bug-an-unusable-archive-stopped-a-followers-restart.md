# 1846. An archive's directory that could not be used stopped a follower's restart

**Found by** the fault player. A running follower carried on, but every start exited with 1, which took away its feeds and proofs.

**Cause.** The start made or checked the directory, and any failure was fatal.

**Fix.** That is so only at the first start, where the path may be mistyped. Later ones warn and go on, for `--archive` and `--read-archive`, and in a watcher too.

**Test.** `only_a_first_start_fails_for_an_archives_directory_that_cannot_be_used`.

**Cost.** A path that is mistyped later shows in the log and the alerts, and not in the exit code.
