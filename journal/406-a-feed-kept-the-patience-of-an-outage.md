# 406: A feed kept the patience of an outage

**How it showed.** An independent tester paused the committee for 45 s, and later delayed the answers of the member that a follower read from. The follower and payments stayed 4 to 17 s behind for good,
beside three healthy members (D66). Without the outage they left that member within seconds.

**Cause.** The limit on a source's lag doubles, up to 40 s, while every source times out. It was put back only when the source was left, so the source that ended the outage kept it. A Byzantine member can arrange to be that one.

**Fix.** The next batch puts the limit back, as it does in the Python and TypeScript SDKs.

**What failed.** At first that held for a feed's only source too. A second tester showed such a follower falling behind without bound on a link of 2 Mbit/s, as it abandoned every large batch. A source without rivals
now keeps the limit, as before.

**Tests.** `the_member_that_ends_an_outage_cannot_keep_the_feed_behind` and `a_feed_of_one_source_does_not_abandon_each_large_batch`.

**Cost, and what is left.** With several sources on so slow a link, the feed goes round them again for each large batch. The same tester measured 120 s of lag after 180 s, and 124 s before this fix. That is a known issue.
Counting arriving bytes as progress would let a Byzantine member hold the feed by trickling them. A remedy must compare the sources' rates, which we have not built.
