# 3524. Bug: a watcher that was away never checked a round or pruned again

**Seen.** An independent tester kept a watcher down until its Ethereum node had dropped the events of its oldest round. It caught up and said ready, but checked no round, and so never pruned.

**Cause.** Each start checks the rounds from the log's oldest batch on. A watcher has no archive, so it had no source for that round but its node.

**Fix.** It takes the round from the follower at the ledger's URL, or rebuilds it ([3523](3523-bug-a-damaged-round-stopped-all-repairs.md)). If it does not have the start of that round's segment, there is nothing to check, and it goes on after 10 s. It skips no other round.

**Cost.** After a failure of the node, a follower that hangs delays the next attempt by 2 s, or by 20 s if it has answered the status.

**Test.** `a_follower_with_no_archive_takes_old_rounds_from_the_one_at_the_ledgers_url`.
