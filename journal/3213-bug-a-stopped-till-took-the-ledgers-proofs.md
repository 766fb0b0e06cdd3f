# 3213. Bug: a till that had stopped at rival closing proofs still took the ledger's proofs

**Found by** an independent tester, in the fix of [3204](3204-bug-the-online-check-took-a-retired-keys-forgery.md).

**How it showed.** A till learnt a false closing proof that kept the ledger's leaked key, and then the true one. It refused every pre-confirmation, but took a forced proof by the leaked key.

**Cause.** The ledger's proofs were checked against the committee that came first, with no check that the client was still running. And the refresh asked the ledger only about later epochs, so it did not show the rival of a proof that was held.

**Fix.** In all three SDKs, the online check fails with the evidence once the client has seen rivals. The refresh asks each of the ledger's addresses from the last epoch on which that address agreed with the client.

**Cost.** Such a till sells nothing until it pins a newer committee file, as the documents already said. Its own look-ups at the ledger's URL are unchanged, and still go by the closing proof that came first.

**Tests.** `a_till_that_has_learnt_a_false_closing_proof_stops_when_the_ledger_has_the_true_one`, and one each in `test_following.py` and `following.test.js`.
