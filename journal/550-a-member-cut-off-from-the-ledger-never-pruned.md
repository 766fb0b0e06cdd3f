# 550. A member that alone could not reach the ledger never pruned

**How it showed.** An independent tester cut one member's path to the ledger. The others posted and everything settled, but that member kept every batch, also after a restart with a shorter retention.
It was ready, its gauges of settlement rose, and it logged nothing. Before members became witnesses of the ledger, those gauges stood still in this case, and an alert fired.

**Cause.** Pruning went only by the rounds of the ledger's own stream. The gauges also go by the rounds that come in blocks and from peers.

**Fix.** While that stream is behind the log, pruning goes by the newest round that the member keeps as a witness, if that round's last settled header is the one in its own log.
A member also logs an outage of the ledger after 5 s, and has the gauge `larkspur_reaches_ledger`, with an alert and a section in the runbook.

**Why it is safe.** The ledger has signed the round, and headers form a chain, so every batch up to that header is settled in this very log. A Byzantine quorum cannot forge that, and a member on the losing side of a fork
finds another header. The other limits of W5 are unchanged. So the member prunes nothing that it would keep if it reached the ledger, and an old copy of the ledger is promised no less than before.

**Tests.** `members_prune_only_what_is_final_on_the_ledger` asserted the bug: that a member which is cut off cannot know the round, although it gets it in a block. That member must now prune, no further than the settled height, and warn.
The test's first half, in which nobody may prune what is posted but not final, is unchanged. `a_round_counts_only_if_its_settled_batch_is_in_this_log` is for a rival log.

**Cost.** While its stream is behind its log, a member reads one header five times a second. A member that restarts while the ledger is down now prunes what it could have pruned before it stopped.

**What we rejected.** Going by any kept round, without comparing the header. The stream is followed only while the ledger matches the log (G22d), and a kept round has no such guard.
