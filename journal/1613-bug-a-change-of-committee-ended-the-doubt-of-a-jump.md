# 1613. Bug: a change of committee ended the doubt of a jump

**Found by** an independent tester.

**Seen.** All clocks were 20 minutes fast for 4 s, during which an epoch closed. Log time followed them.

**Cause.** Each epoch's replica took its first reading of the clock on trust (T5).

**Fix.** A replica whose clock is far from the time that it believes hands that belief to the next, with its lane. That also covers a jump back, whose end the next replica would have doubted.

**Test.** `log_time_does_not_follow_a_short_jump_of_the_clocks_at_a_change` was the known issue.

**Cost.** The 30 s of doubt begin again at a change. A joiner has no earlier replica, and is like a member that starts during the jump.
