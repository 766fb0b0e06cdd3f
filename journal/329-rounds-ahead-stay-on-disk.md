# 329. The ledger's memory grew with each round of a silent committee

**How it showed.** It was a known issue: about 300 bytes a round, without a bound.

**Cause.** The state kept the header of every round that the settled head had not reached, to check the batch that absorbs it (G4), and to count the transactions that are settled ahead.

**Fix.** It reads that one header from the archive, as it does for batches. The writer keeps the count, and corrects it as the head passes rounds.

**Cost.** Two small reads for each round. A round that is damaged in both directories now fails the post that absorbs it, and no longer the start.

**Test.** `the_ledgers_memory_does_not_grow_with_each_round_while_the_committee_is_silent`.
