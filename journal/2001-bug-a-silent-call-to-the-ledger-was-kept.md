# 2001. Bug: a silent call to the ledger was kept for ever

**Found by** an independent tester, whose proxy lost the streams that were open at one moment, and still answered pings.

**Seen.** Members absorbed no further round, so a forced transaction was never executed. Settled feeds stood still.

**Cause.** `Rounds` and the settled `Follow` are silent for a whole round, so we had given them no deadline.

**Fix.** Such a call is made again after 30 s of silence, and then after twice as long each time (`Patience`). Every node reads rounds through one function, and the Rust SDK through another. Python and TypeScript make neither call.

A fixed deadline would keep a round of 6 MiB from ever crossing a slow link. Comparing with the ledger's status would need that doubling too, and more calls.

**Tests.** The three in `silent_calls.rs` failed before.

**Cost.** With rounds of 12 minutes, each reader makes four more calls a round. A message that takes over 30 s to arrive is begun again, and so takes up to three times as long. A lost call can cost as long as its reader had already waited.
