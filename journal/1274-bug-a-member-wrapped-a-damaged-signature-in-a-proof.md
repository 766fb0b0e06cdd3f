# 1274. Bug: a member wrapped a damaged signature in a proof

**Found by** an independent tester.

**Seen.** A confirmed transaction was posted again with one bit of its signature changed. The member answered 200, with a pre-confirmation that did not verify.

**Cause.** A repeat is answered by its id, which does not cover the signature. The HTTP handlers then put the request's bytes into the file.

**Fix.** If a request had such a repeat, the handlers verify what they confirm, at the client's own expense, and leave a bad transaction out of its file.

**Rejected.** To refuse with `bad_signature`. The payer most needs to know that the payment has a position.

**Tests.** `a_repeat_with_a_damaged_signature_gets_a_proof_that_verifies`.

**Cost.** One check of a signature for each confirmed transaction in an HTTP request that has a repeat or an expired one. The checks wait for one of the client's turns at a thread.
