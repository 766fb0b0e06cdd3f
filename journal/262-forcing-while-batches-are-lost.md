# Nothing could be forced while both directories lacked a recent batch

**How it showed.** It was a known issue since the ledger has had two directories: forcing failed with `internal` until a member had posted the batch again.

**Cause.** The ledger could not tell whether the transaction was settled already, and a settled one must get no slot (G9).

**Fix.** A ledger-only transaction can have no position but a forced slot, and the ledger knows all the unexpired ones without any batch. So it is now forced regardless. A look-up of any slot ahead of the settled head also needs no batch.

**What is left.** Other transactions still wait. To give them a slot would be safe, as members would mark it void, but would break G9.

**Cost.** None.

**Test.** `a_ledger_only_transaction_is_forced_once_while_both_directories_lack_a_batch`.
