# Payments said `pruned` of a transaction that it had yet to execute

**How it showed.** An independent tester read it in the code. A forced transaction waits for as long as the committee is silent, and an hour after its expiry its result was `pruned`.

**Cause.** Only the wall clock decided.

**Fix.** The executed log must be an hour past the expiry too. Until then the answer is `not_found`, and a request waits.

**Test.** `a_result_is_not_pruned_while_the_log_has_not_come_that_far`.

**What failed.** At first only the answer went by the executed log, and compaction still went by the wall clock. Another tester then got `not_found` for a payment that had succeeded, from a copy
two hours behind. Both now use one bound, which `a_receipt_is_dropped_only_once_the_executed_log_is_an_hour_past_its_expiry` shows.

**What is left.** If the log goes on for an hour without the transaction's round, as when the ledger is down, the answer is still `pruned`. An application is not told when its rounds closed.
