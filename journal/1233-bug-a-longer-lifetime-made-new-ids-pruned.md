# A longer lifetime made the ledger call new ids pruned

**Found by** an independent tester.

**How it showed.** After a plan raised `max_lifetime_ms`, a ledger that had pruned answered `pruned` for a transaction that was younger than every pruned batch. It could never be proved dead.

**Cause.** The ledger added the newest committee's lifetime to the time of the last pruned batch, which was certified under a shorter one.

**Fix.** It uses the lifetime of that batch's own epoch, as members and followers do.

**Test.** `after_the_lifetime_is_raised_a_ledger_that_prunes_calls_no_new_id_pruned`.

**Cost.** None.
