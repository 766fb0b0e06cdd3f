# A pause used up the wait for witnesses

**Found by** an independent tester.

**How it showed.** A ledger on old copies was paused just after its start. On waking it closed round 1 again, though all members were calling, and then stopped.

**Cause.** The wait was one deadline, fixed before the port was even served.

**Fix.** It is counted in steps of 50 ms from when the port is served, and a step counts for 100 ms at most. So are the wait for members beyond a quorum, and the time in which members that have not called count as present.

**Test.** `a_pause_does_not_use_up_the_wait_after_a_start`.

**Cost.** A pause lengthens the wait by as much. A quorum ends it up to 50 ms later.
