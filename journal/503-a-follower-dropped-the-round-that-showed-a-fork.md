# 503: A follower dropped the round that showed a fork

**How it showed.** An independent tester of the clients found it twice. A watcher or follower that was behind when the ledger settled one side of a fork stood at the last common batch, and raised no alarm.
One that could not reach the ledger stayed ready on the losing side, and called a refuted pre-confirmation `consistent`. Both break D64.

**Cause.** Its feed ended with `SettledElsewhere`, which has the signed round and the header, and it took that for a failed source. It compared only the rounds that it had from the ledger itself.

**Fix.** That error raises `ledger_settlement`. The round in each source's status is also compared with the chain, as a feed drops those that end before its start.

**Test.** `a_round_that_settles_the_other_fork_is_noticed_if_only_sources_pass_it_on`, which failed before. Both of the tester's scripts now get the alarm.

**Cost.** Two more reads of a header for each status of a source. The alarm names nobody: that takes a pre-confirmation or a header of each side at one height.

**A regression, fixed.** Another independent tester damaged the last settled header while the ledger was down. The new comparison waited for its repair, and so stopped the polling of every source.
It now skips that round: `a_damaged_header_does_not_stop_the_polling_of_sources_while_the_ledger_is_down` failed before.
