# 330. Forcing waited for lost batches that could not change its answer

**How it showed.** It was a known issue. If both directories lost their newest batches, forcing failed with `internal` until members had posted them again.

**Cause.** The ledger looked the id up, and failed if any lost batch could hold it. But only a settled position keeps a transaction from a slot (G9).

**Fix.** While a store has every settled batch, an id that is not found takes a slot.

**What is left.** With a settled batch lost, a new transaction looks exactly like one of that batch. The first must get a slot (P8) and the second must not (G9), so no rule keeps both.

**Cost.** None.

**Test.** `forcing_does_not_wait_for_unsettled_batches_that_both_directories_have_lost`.
