# 1343. Bug: payments had executed more than was certified

**Seen.** An independent tester polled `/v1/status` under load. In 5 of 13,263 answers, the executed head was above the certified one.

**Cause.** The certified head came from the runner, and the executed one from a later snapshot of the database.

**Fix.** All that is executed is certified, so the greater of the two is reported as certified.

**Cost.** None.

**Test.** `a_commit_that_the_runner_has_yet_to_announce_counts_as_certified`.
