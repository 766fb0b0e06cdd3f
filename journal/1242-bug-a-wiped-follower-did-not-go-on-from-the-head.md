# 1242. A wiped follower did not go on from the head

**Found by** an independent tester. With one old object deleted, a follower on an empty directory stayed at height 0. The archive stood still, and its lag read 0.

**Cause.** An empty log began at height 1, whatever could be had. The lag was measured against the follower's own log.

**Fix.** An empty follower verifies its archive backwards from the end. It begins where its retention does, or after the first chunk that nobody supplies. The lag goes by the newest header that any source shows.

Beginning at the head's chunk is faster, and was rejected: look-ups by id would say `pruned` for a whole retention. Checking only lengths was rejected as well, since a rotten chunk would stop the log later, and a log cannot skip.

**Tests.** `a_wiped_follower_begins_after_the_last_chunk_that_nobody_supplies`, `a_wiped_follower_does_not_fetch_what_it_would_prune_at_once`.

**Cost.** What it keeps is read twice, and it archives nothing until it has caught up. Without a retention that is the whole log. `--skip-history` avoids both.
