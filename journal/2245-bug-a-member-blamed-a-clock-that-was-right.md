# 2245. Bug: a member blamed a clock that was right

**Found by** the fault player. Under attacks, honest members said `clock_ahead` of 14 brief transactions, with no fault of any clock.

**Is that false?** Yes. The code says that some clock is wrong, or was (promises D28 and D76).

**Cause.** Voters let log time lead their clocks by 2 s (V7), and a Byzantine leader can use all of that. The gateway said `clock_ahead` of any expiry between its clock and log time.
That run's logs are gone, so we infer that this was its cause. No other path of a member gives the code.

**Fix.** If the expiry is at most 2 s away, the answer waits for the clock, and is `expired`. The ledger does the same for a second.

**Test.** `log_time_that_leads_as_far_as_voters_allow_blames_no_clock`. An older test that nothing is called expired early required an answer within a lead of 1.5 s, which could only be the false one. It now requires that at 3.5 s, and makes its assertion at both.

**Cost.** Such a refusal comes up to 2 s later, and counts as in flight until then.
