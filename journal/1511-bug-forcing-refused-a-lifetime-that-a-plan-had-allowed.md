# 1511. Bug: forcing refused a lifetime that a plan had allowed

**Found by** an independent tester.

**Seen.** After a plan raised the greatest lifetime, `force` ended with `lifetime_too_long` for a transaction within the new limit.

**Cause.** The latest block is older than a new transaction, so its estimate can revert. The sender waited for the next block only up to the first committee's limit.

**Fix.** It takes the limit from the contract.

**Test.** `forcing_takes_a_lifetime_that_a_plan_has_allowed`.

**Cost.** One more call after that revert.
