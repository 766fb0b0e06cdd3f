# 550. A member that alone could not reach the ledger never pruned

**How it showed.** An independent tester cut one member's path to the ledger. The others posted and everything settled, but that member kept every batch, also after a restart with a shorter retention.
It was ready, its gauges of settlement rose, and it logged nothing. Before members became witnesses of the ledger, those gauges stood still in this case, and an alert fired.

**Cause.** Pruning went only by the rounds of the ledger's own stream. The gauges also go by the rounds that come in blocks and from peers.

**Fixed: the silence.** A member logs an outage of the ledger after 5 s, and has the gauge `larkspur_reaches_ledger`, with an alert and a section in the runbook.

**Tried, and undone: the pruning.** In 79370c0c a member pruned by the newest round that it kept as a witness, if that round's last settled header was in its own log. A second independent tester made that lose
confirmed data, 4 times in 4. One member was down while the others pruned, and both of the ledger's directories then went back to an old copy. That member had the last copy of the missing batches, and on its
return it pruned them by its peers' round before it had posted them. Before the change, the ledger caught up. A signed round shows only that the ledger once had the batches.
The tester also found that the change had eased `members_prune_only_what_is_final_on_the_ledger`, which is now as it was.

**Not tried.** Going by such a round only if it arrived within seconds of its closing. That makes deleting depend on two clocks, and the bug as it is loses nothing.

**Test.** `known_issue_a_member_that_alone_cannot_reach_the_ledger_does_not_prune`, which also requires the warning.
