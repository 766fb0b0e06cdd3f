# 406: A feed kept the patience of an outage

**How it showed.** An independent tester paused the committee for 45 s, and later delayed the answers of the member that a follower read from. The follower and payments stayed 4 to 17 s behind for good,
beside three healthy members (D66). Without the outage they left that member within seconds.

**Cause.** The limit on a source's lag doubles, up to 40 s, while every source times out. It was put back only when the source was left, so the source that ended the outage kept it. A Byzantine member can arrange to be that one.

**Fix.** The next batch puts the limit back, as it does in the Python and TypeScript SDKs.

**Test.** `the_member_that_ends_an_outage_cannot_keep_the_feed_behind`.

**Cost.** On a link so slow that each of several large batches in a row needs the longer limit, the feed goes round its sources again for each.
