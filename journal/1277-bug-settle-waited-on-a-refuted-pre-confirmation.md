# 1277. Bug: `settle` waited on a refuted pre-confirmation

**Found by** an independent tester.

**Seen.** After a fork, `larkspur settle` said "not settled yet" of a payment that had settled elsewhere, and wrote no evidence.

**Cause.** The false pre-confirmation was at a height that the settled log had not reached, and `settle` stopped at the ledger's `not_found`.

**Fix.** All three SDKs now ask whether the newest round rules out any header that is left, and then make the evidence.

**Tests.** `settling_in_bulk_refutes_a_height_that_the_ledger_has_not_reached`, and its like in Python and TypeScript.

**Cost.** One more request when some are not settled.
