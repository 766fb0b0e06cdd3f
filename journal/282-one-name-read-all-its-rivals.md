# 282: One name made a member read all its rivals

**How it showed.** An independent tester attacked the fix of journal 225 with real processes. Two attackers of seven, within their token buckets, stopped all confirmations after 6.5 s. The simulator cannot see it, as a step takes no time there.

**Cause.** Each attacker fills its 1,536 names with rivals of a bundle that lacks one acknowledgement, and then acknowledges that bundle over and over. It became available, was pushed out at once as the sender's lowest name,
and the member then read every rival to find another that was available. That took 22 µs for each name with seven members, and 140 µs with 31.

**Fix.** A name below the lowest of a sender whose table is full is ignored. The same names are kept as before, so lemma B stands. A sender can now take back each name once on a link, and must name a higher one to do so.

**Test.** `a_name_that_would_be_pushed_out_at_once_is_not_counted`. The test of the bound also checks again that other members' names survive, and that no empty tally is left.

**Cost.** None.
