# 1502. Bug: a restarted watcher did not outbid its own post

**Found by** a review.

**Seen.** If the node held a post of an earlier run and did not count it as pending, the watcher repeated one offer, which was always refused.

**Cause.** A refusal raised the fees only if the node showed the nonce as taken.

**Fix.** After such a refusal the sender tries higher tips, and then higher caps, one at each poll. A transaction that is higher in both would land by itself.

**Rejected.** To raise both fees after any refusal: a node that refuses everything for a while would then get the limit. To read the refusal's words, which differ between nodes ([1020](1020-what-could-stop-settlement-on-ethereum.md)). To save the fees, which a lost disk defeats.

**Tests.** `a_restarted_watcher_outbids_a_post_that_is_not_counted_as_pending`, and the property `a_transaction_that_the_node_never_shows_is_outbid`.

**Cost.** If a node refuses for another reason, and recovers in the middle of these offers, the post pays up to 2.2 times the going fee. It may also have a high cap, which makes a replacement dear, or at the ceiling impossible.
