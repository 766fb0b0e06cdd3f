# 372. A log time that was ahead made a follower think that it had caught up

**How it showed.** An independent tester killed a follower while one Byzantine leader put log time 1.6 s ahead. It then said `not_found` of a payment that it had served, 16 times of 16.

**Cause.** [291](291-a-follower-denied-what-it-had-served.md) took a log time after the start for proof that the batch was made after it. V7 lets a leader be 2 s ahead.

**Fix.** The log time must be 2 s after the start.

**Test.** `a_log_time_just_after_its_start_does_not_prove_that_it_has_caught_up`.

**Cost.** A follower is ready 2 s later.
