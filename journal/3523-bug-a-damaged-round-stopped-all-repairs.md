# 3523. Bug: a damaged round was never repaired, and stopped all other repairs

**Seen.** An independent tester flipped a bit of an archived round whose events the Ethereum node had dropped. The follower had the same bytes in its own directory. It never repaired the round, repaired no chunk after that, and pruned nothing.

**Cause.** A round came only from the node or an archive. Reading a chunk back waited for the round without a limit, and held the lock that repairs need.

**Fix.** The lock is released before rounds are checked, and every repair of a round has a time limit. A round also comes from the follower at the ledger's URL, or from the writer's own copy. The scrub may find damage days after those are pruned, so the writer can also rebuild a round from the batch that absorbed it and three headers. The contract's digest must match in every case (U2).

**Cost.** The last two sources are tried after 10 s.

**Test.** `damaged_rounds_of_the_archive_are_rebuilt_from_the_log_if_no_copy_is_left`.
