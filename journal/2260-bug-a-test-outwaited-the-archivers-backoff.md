# 2260. Bug: a test's deadline depended on how far the archiver had backed off

**Found by** running the timed tests on busy cores, with a preloaded library that holds every sync for 3 s of each 20 s.

**Seen.** `it_prunes_nothing_while_the_archive_is_down_forgets_or_keeps_wrong_bytes` gave up after 90 s, waiting for four more failed attempts.

**Cause.** The test restarts a follower beside a dead archive, waits until it has checked every round, and then counts. Meanwhile the archiver doubles its pause.
That began at one poll interval, which is 50 ms in tests, but its limit was a fixed 30 s. The ninth failure comes after 12.75 s, and the thirteenth 98 s later.
So the test failed if the check of the rounds took 13 s. In two watched runs under such stalls, that took 4 to 9 s. The failed run kept no counts.

**Fix.** The limit is 30 poll intervals, as the scrub's pauses already count in those. A shipped follower polls once a second, so nothing changes for it. The test is unchanged.

**Test.** `it_keeps_trying_at_a_steady_pace_while_the_archive_is_down`.

**Cost.** None.
