# 2351. Bug: two kinds of test failed by chance

**Found by** reading the newest tests for races, and running them repeatedly on busy cores.

## A wallet's copy was expected to know of an early certificate

**Seen.** Python's `test_a_copy_takes_the_time_and_the_greatest_lifetime_from_the_network` failed in 2 of 41 runs: the search ended 150 and 178 ms sooner than the test required. TypeScript has the same test.

**Cause.** The test compared the end with the log time of a confirmation, which had an early certificate. The copy takes the time from the statuses of f+1 members, which show a batch only once its certificate is final.

**Fix.** Both tests wait until every member's status shows that batch. The assertion is the same. Python's then passed 40 of 40 runs.

**Still open.** So a copy whose own clock is slow can end its search too early, by as much as the statuses lag. By reading, that matters only to an attempt with the greatest lifetime that was signed within that lag before the copy asked, and is sequenced in its last moments.

A review judged the test with the wait less strict, as it had lost that case. Python's `known_issue_a_copy_with_a_slow_clock_ends_its_search_too_early` keeps it, with the same assertion: a script holds every status at one header while a later batch is confirmed. It shows the early end, and not a second payment. No fix was tried, and it was a known issue until wallets lost their files (2500), which removed both tests.

## A snapshot opened a file that had just been renamed

**Seen.** With a preloaded library that pauses after each `statx` of a `.next` file, `a_note_that_is_deleted_under_a_running_ledger_is_made_again` failed in one of six runs with `NotFound`. It was never seen without that.

**Cause.** Several tests of the run note take a snapshot of a ledger that has just started. It is then writing `noted-on`, through a temporary file that it renames.

**Fix.** A snapshot leaves out a file that is gone when it is opened. With the same library, 24 of 24 runs passed.

**Cost** of both: none. No shipped code has changed.
