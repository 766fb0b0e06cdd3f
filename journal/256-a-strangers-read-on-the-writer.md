# One address stopped settlement by forcing old transactions

**How it showed.** One address without a token forced expired transactions. Once the index of old ids had outgrown the page cache,
3 of 45 rounds closed, and an honest sender waited 30 s for a receipt.

**Cause.** The one thread that posts, forces and closes rounds looked up each forced id, and ids that expired before the log's time are on disk.

**Fix.** The handler looks up every id that expired before the posted log's time, on its caller's share of the threads, and hands the result to the writer (G16).
The result cannot go stale, as no later batch may sequence that id (G5). The writer looks up only the others, which are in memory.

**Not chosen.** Refusing expired ids before the look-up. It leaves the same attack whenever the log's time is ahead of the ledger's clock, as an id is then on disk and not yet expired.

**Its relatives.** Look-ups, absence proofs, feeds, shown rounds and receipts, and repeated posts already read on their caller's share. The writer still looks up the forced ids of a
certified batch. Those are at most one inbox a round, and recent unless the committee has been silent.

**Cost.** A refused transaction is looked up twice, at its sender's expense.

**Test.** `a_stranger_who_forces_old_ids_holds_up_no_round_and_no_other_sender` replaces the index's file by a pipe, so that a read never ends.
