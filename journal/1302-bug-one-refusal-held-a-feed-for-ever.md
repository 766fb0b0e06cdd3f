# 1302. Bug: one refusal held a feed for ever

**Seen.** In a review, a lying member refused each feed as `stalled`, with the text "another source is faster". A follower asked it again 650 times a second, read nothing from three honest members, and logged nothing.

**Cause.** The Rust feed told itself that a rival had won by making that very refusal, and recognised it by equality. A source that sent it was therefore not counted as failed.

**Fix.** `Overtaken` is a type of its own, which no error converts to. We searched all three SDKs, the commands and the examples for another comparison of a refusal's text, and found none.

**Cost.** None.

**Test.** `no_refusal_holds_the_feed` sends every code with each of the client's own texts. Without the fix, it times out.
