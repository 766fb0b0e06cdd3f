# 357: A test of the follower's clock

**How it showed.** A review of the fixes found that the repair in journal 291 had no test.

**Test.** `it_is_in_sync_once_a_clock_that_was_ahead_at_its_start_is_put_right`. A test cannot set the wall clock back by an hour, so it moves the steady clock on by one, which is the same to the follower.
With the start noted by the wall clock again, it fails with `catching_up`.
