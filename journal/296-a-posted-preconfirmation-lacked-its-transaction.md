# The ledger's pre-confirmations lacked their transaction

**How it showed.** An independent tester read it in the code: once a batch was posted, `larkspur status --out` saved a pre-confirmation that showed no sender or payload, and could not be sent again.

**Cause.** Members add the transaction to the answer of a look-up, and the ledger, whose answer is preferred, did not.

**Fix.** It does.

**Test.** `a_posted_preconfirmation_comes_with_its_transaction`.

**Cost.** The answer is longer by the transaction.
