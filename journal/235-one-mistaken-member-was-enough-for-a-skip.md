# 235: One mistaken member was enough for a skip

**How it showed.** [Journal 228](228-one-vote-for-a-long-skip.md) left a stall of 4.4 s: a member with a flaky network was the (f+1)th witness for a skip of six honest leaders.
It voted for that block, which got no QC, and then could not vote in those views (V1). The attack on the trial fix for long skips found it.

**Cause.** Voters asked for only f+1 witnesses, because f of an honest leader's quorum may have lied to it alone. But the k members that are skipped are among those f.

**Fix.** A leader counts no word of a member that it skips. So f+1+k of its witnesses are honest, and voters ask for that many (T7). To get a vote for skipping k members
that are up, attackers need k+1 honest members to be mistaken about each. The protocol between members is now version 7, for this and for journals 225 to 228.

**Test.** `a_member_with_a_flaky_network_votes_for_no_short_skip`, which was a known issue. The unit tests that pinned f+1 now pin the new numbers.

**Cost.** If honest members are down while f others attack, which is more than f faults, the attackers can make an honest leader propose a skip that gets too few votes. That costs a deadline.

**What we rejected.** Nothing that other members do on seeing the one vote can help, as a Byzantine member can cast the same vote.
