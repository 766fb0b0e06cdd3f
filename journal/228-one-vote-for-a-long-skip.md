# 228: One vote for a long skip

**How it showed.** Ten attackers of 31 and one restart of 200 ms kept clients waiting for 24 s, and deposed 16 honest leaders. Seed 1000004557 stalled as long after a mass restart.

**Cause.** A member that has just started lists all others as down. With f attackers it was then its own (f+1)th witness for any skip (T7). It voted for a block that
ended 21 views and got no QC, so it could vote in none of them (V1), and the attackers abstained.

**Fix.** A member that says that it is down lists nobody else. And a block gets a vote only if it skips at most six views.

**Tests.** `testing/sim/tests/progress/skips.rs`.

**Cost.** Where more than six leaders in a row are down, the rest cost a message delay each.

**What failed, and what is left.** The first rule alone was got round: a member with a flaky network misses eight peers for half a second, and then eight others. Hence the
second rule, which bounds that stall at 4.4 s and does not remove it. A voter cannot ask for more than f+1 witnesses, as an honest leader cannot show it the complaints that it saw. That would take signed complaints.
