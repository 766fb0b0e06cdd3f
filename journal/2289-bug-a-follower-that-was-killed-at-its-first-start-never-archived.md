# 2289. Bug: a follower that was killed at its first start never archived

**Found by** a run of all the checks, in `leavers_stay_and_joiners_fetch_all_that_the_archive_lacks`. An independent tester had seen it in the code.

**Seen.** The follower was killed just after its first start. From then on it said that `mounted` was missing, and a leaver was never released.

**Cause.** It had stored batches, and had not yet made the marker. At its next start, its log counted as a sign of an older archive. The fix of 2220 widened that moment by up to 3 s, as it waits for the marker's date.

**Fix.** A follower already records that it began beside an empty place. While that record stands, each start decides as the first did: it makes the archive if the first batch is to be had.

**Test.** `a_follower_that_was_killed_before_it_made_its_archive_makes_it_at_its_next_start`.

**Cost.** None. A kill before even that record still needed the operator, until [2350](2350-bug-a-kill-before-the-first-record-stopped-archiving.md).
