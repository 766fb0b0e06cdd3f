# 1241. A repair stopped an archive for good

**Found by** an independent tester. A bucket's rule had deleted an old object that all nodes had pruned. After the manual's repair, which moves `head` away, or with one bad bit in `head`, nothing was archived again, and no node pruned.

**Cause.** Without a head, one writer went through the chunks in order from the first, and retried each for ever.

**Fix** (X11). The writer finds the archive's end by probing `headers/`, and writes new chunks from there. A second task checks or writes the older ones, and passes over what nobody has, which is logged and counted.
A round that settles lost headers is passed over too, and the next takes its tree from a checkpoint.

`head` follows the older task. Moving it with the new chunks was rejected: a kill would then forget a gap that members could still have filled. For the same reason, silence is not enough to pass over a chunk that was never written.

**Tests.** `without_a_head_new_chunks_do_not_wait_for_an_old_one_that_nobody_supplies`, `lost_chunks_are_reported_until_one_member_comes_back_with_them`.

**Cost.** About 64 more requests at a start, and four more chunks in memory while older ones are written.
