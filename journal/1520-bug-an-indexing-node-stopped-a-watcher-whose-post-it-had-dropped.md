# 1520. Bug: an indexing node stopped a watcher whose post it had dropped

**Found by** an independent tester. It came with [1500](1500-bug-after-a-spike-a-watcher-offered-what-it-could-not-pay.md).

**Seen.** A node dropped one post, and answered a look-up of its hash with an error. The watcher posted nothing for ten rounds.

**Cause.** Before each offer the sender asks whether the node still has its last one, and a failure of that look-up failed the offer.

**Fix.** If the look-up fails, the count of pending transactions decides, as it does after a restart. Posting, forcing, closing and deploying share this. Python and TypeScript send nothing to Ethereum.

**Test.** `a_dropped_post_is_sent_again_while_the_node_cannot_look_up_hashes`.

**Cost.** If such a node still has the transaction and does not count it, the sender outbids it by trial ([1502](1502-bug-a-restarted-watcher-did-not-outbid-its-own-post.md)), and may pay more.
