# 1663. Bug: the follower's tests of pruning were one batch short

**Seen.** In one run of all checks, a test gave up waiting for the follower to prune. It failed once more in about a hundred runs, with every chunk confirmed and the first file still there.

**Cause.** The test was wrong, as far as the code shows. The store prunes a file only once the next is full. A file is full after 32 of these batches, but the follower writes up to eight at once, so it can hold 39. The test's 70 then fill no second file.

**Fix.** These tests write 73. Their conditions and deadlines are the same.

## The same mistake, once more

`a_rebuilt_index_denies_no_id_of_a_pruned_batch` then failed in the same way. It moves log time on at batch 36, so that the first file leaves the retention. A first file of 36 to 40 batches never does. We had corrected the count in one place, and not looked for others that rested on it.

This time we forced the grouping, with a patched follower whose writes end at heights that are equal modulo eight. The test failed when the first file ended at 36 or 40, and passed at 33. Time now moves on at batch 41. The tests also wait until the large batches are on disk before they add more, as only a later write begins the third file. With that, all eight groupings pass.
