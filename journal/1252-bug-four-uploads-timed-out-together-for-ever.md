# 1252. Four uploads timed out together, for ever

**Found by** an independent tester. Four chunks of 32 MiB shared a link of 5 Mbit/s. Each alone would have taken 54 s. All were abandoned at 120 s, and began again together.

**Cause.** One fixed timeout covered a whole request of any size.

**Fix.** A transfer in either direction gets a second more for each 256 KiB. After a timeout, that object gets four times as long, and then sixteen. A request with no data keeps its 120 s.

The first version kept one factor for the whole store. No rule for resetting it was right: small objects succeed all the time, even on a slow link.

**Tests.** `four_uploads_on_a_slow_link_get_through` and `a_slow_upload_gets_through_and_a_small_request_that_hangs_does_not_wait_longer`, in simulated time.

**Cost.** A store that hangs in the middle of 64 MiB is given 376 s in place of 120, and longer if it does so again and again.
