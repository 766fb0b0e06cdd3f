# 3204. Bug: the online check took a payment that a retired key had forged

**Found by** an independent tester.

**How it showed.** After the ledger's leaked key had been replaced and retired, its thief signed a forced proof of a payment that was never sent. A merchant with the first committee file checked it online, with everyone up, and was told that it was paid.

**Cause.** The check fetched closing proofs only for a pre-confirmation, as if nobody could forge the ledger's proofs. And with the closing proofs it still took whatever was dated before the retirement. So did the commands that read a saved proof, such as `reconcile`.

**Fix (H17).** In all three SDKs, and so in the commands, the check of any of the ledger's proofs first asks for closing proofs. If the key turns out to be retired, the ledger must prove the same position under its present key.

| how often to ask | |
|---|---|
| Hourly, as for pre-confirmations | Members' keys are retired in routine. The ledger's is retired because it has leaked, so a running till would be fooled for an hour. Not built. |
| At every check | A command that reads 100,000 files would open as many connections. Not built. |
| **At most once a second** | Chosen. It asks only for what is new, so the answer is empty. |

After a failure, a fixed pause of a minute would have left a gap, as restarting the ledger is a step of replacing its key. The pause is twenty times the wait instead: a second after a refused connection, and a minute after silence.

The ledger's `not_found` is not signed, and a follower may be behind. So only another transaction or header at that position makes the proof false. Anything else is no verdict, and no payment.

**Cost.** Such a check can take one more call to the ledger, or up to 6 s once a minute while that is silent. A true proof under a retired key takes one or two look-ups, and gets no verdict while the ledger is down or cannot read that position.

**Tests.** `a_proof_that_is_dated_after_the_retirement_fools_neither_a_new_till_nor_a_running_one`, `a_proof_that_is_dated_before_the_retirement_passes_only_if_the_ledger_confirms_it`, `test_retired_keys.py` and `retired-keys.test.js`.
