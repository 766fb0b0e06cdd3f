# A ledger that was paused believed a clock that was ahead

**How it showed.** An independent tester put the ledger's clock 10 minutes ahead for 9 s, and paused it for 5 s of those, with rounds of 3 s. The committee worked throughout. Forcing then failed as `expired`, after the clock was right again.

**Cause.** G25 believes a jump that has lasted for a round with no batch posted. None can be posted during a pause, and on waking the overdue close ran first.

**Fix.** While it doubts its clock, the ledger reads it eight times in a round. A gap of over a quarter of a round does not count toward the jump's having lasted. That also covers a disk that hangs.

**Not chosen.** If a witness's call renewed the doubt, one member could keep a true correction in doubt, and so deny forcing.

**Cost.** A true correction with no committee is believed later by the length of any pause.

**What is left.** A committee that is cut off from the ledger, or whose posts are refused for a full disk, counts as silent. That is the known issue.

**Test.** `a_pause_does_not_count_toward_a_jump_having_lasted_but_idle_time_does`.
