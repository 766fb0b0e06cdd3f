# 488: A response was uncharged until the next turn

**How it showed.** In a run of CI on a busy machine, `random_frames_leave_no_more_than_a_constant_uncharged` failed with 112,178 bytes allocated and 4,096 charged. With 30 copies on four cores, its seed 42 failed about once in 200 times.

**Cause.** A response's body was charged when it was first polled. If making it had used up the connection's turn, that came only in the next one, so a whole body was uncharged meanwhile.

**Fix.** A body of known length is charged from when it is made.

**Test.** `a_response_that_is_made_at_the_end_of_a_turn_is_charged_at_once`.

**Cost.** None that we know of.
