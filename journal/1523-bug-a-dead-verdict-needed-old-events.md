# 1523. Bug: on Ethereum, "dead" needed old events at the client's node

**Found by** an independent tester. It came with entry 1413.

**Seen.** `fate --own-follower` failed for a transaction that was never forced, as the node had dropped old events. Entry 1459 had mended only ledger-only transactions.

**Cause.** Rust's search of the log (U7) built its rounds from the node's events.

**Fix.** It takes them from the follower that serves the batches, and checks each against the contract's digest. Python and TypeScript did that already. Like them, it now gives up on a round after 30 s.

**Test.** `ones_own_follower_shows_what_is_dead_though_the_node_has_dropped_its_events`.

**Cost.** The follower must have those rounds, as well as the batches.
