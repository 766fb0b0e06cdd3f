# 501: A restart made a runner forget a fork

**How it showed.** An independent tester of the clients put every member back to an old disk while the ledger was down. Payments executed the side that then lost, and stopped when the ledger settled the other.
After a plain restart it went on along the losing side, said `in_sync`, and reported a lost deposit as `succeeded`. That breaks D67.

**Cause.** A feed compares a round only with the batches that it has given, and the runner resumed it at its last batch. After a fork the ledger's settled height stays below that, so every round was dropped.

**Fix.** After a restart, the runner also reads the headers from its last settled batch on, until a round settles all that it had executed. They must lead to its cursor, and no round may contradict them.

**Test.** `a_runner_stops_if_what_it_executed_before_a_restart_has_lost`, which failed before. The tester's script now sees it stop after each restart.

**Cost.** One more feed of headers, for up to two rounds after a start. Execution does not wait for it, so a restarted copy can serve the losing side until a source, or the ledger, has shown the round.
