# 505: A Rust feed heard of rounds only from its source

**How it showed.** An independent tester attacked [501](501-a-restart-forgot-a-fork.md). The members of a fork's losing side could not reach the ledger, and went on certifying.
A runner that did reach it executed their side, and said `in_sync`. Byzantine members could keep the round back in the same way.

**Cause.** A feed turned to the ledger only once every source had failed.

**Fix.** As in [the other SDKs](560-feeds-ask-the-ledger.md), a feed asks the ledger for its newest round every 10 s, and compares it before it gives each batch. No batch waits for the answer, and which rounds a feed gives is unchanged.

**Test.** `a_runner_stops_if_its_log_has_lost_though_no_member_passes_the_round_on`, which failed before. The tester's script now sees both runners stop.

**Cost.** One request to the ledger every 10 s for each feed. The losing side can be given for that long.

**After a restart.** Another independent tester found that each restart gave a runner those 10 s again, so that a supervised one was up on the losing side most of the time. A runner that starts with unsettled batches
now asks the ledger at once, and the test restarts it. It can still execute for the moment that this takes. A further tester found that a frozen ledger then held up the check of [501](501-a-restart-forgot-a-fork.md) for 10 s. The two now run side by side, and that test has a limit, which it missed before. One more tester found that the new check looked no higher than the cursor, and so missed a later fork.
It now compares the last settled header: `a_runner_that_was_stopped_before_a_fork_asks_the_ledger_at_once_too`.
Plain feeds, in all three SDKs, first ask after 10 s.

**What 501 leaves.** The same tester restarted a runner whose side had lost, when no source served that side any more. It executes nothing and is out of sync, but it cannot tell that from an outage, and payments still shows
its unsettled results. The cursor has one header, and the round names an earlier one, so only the digests between them could decide. Saving those would make each commit grow with the unsettled log.
Noting the stop would help only a copy that was running when the round closed. Neither is built. It is a known issue.

**A regression.** The poll at first used the client's lasting connection, so each feed held one of the ledger's for good ([560](560-feeds-ask-the-ledger.md) has the tester's run).
Each poll now opens its own and closes it, at the cost of a handshake. Test: `a_feed_closes_the_connection_on_which_it_polled_the_ledger`, which failed before.
