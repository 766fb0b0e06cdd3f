# 1663. Bug: the follower's tests of pruning were one batch short

**Seen.** In one run of all checks, a test gave up waiting for the follower to prune. It failed once more in about a hundred runs, with every chunk confirmed and the first file still there.

**Cause.** The test was wrong, as far as the code shows. The store prunes a file only once the next is full. A file is full after 32 of these batches, but the follower writes up to eight at once, so it can hold 39. The test's 70 then fill no second file.

**Fix.** These tests write 73. Their conditions and deadlines are the same.
