# 3375. Bug: `submit --lines` ignored its own proofs

**Found by** an independent tester. Once the members had pruned the ids, every further run called confirmed lines unknown, with their proofs beside them.

**Cause.** It sent every line again, and never read a saved proof. [That was fixed only in `pay`](3361-bug-pay-never-finished-old-orders-and-let-fresh-ones-expire.md).

**Fix.** An expired line is confirmed, and is not sent, if its saved pre-confirmation verifies and the ledger has settled it. `pay` uses the same check.

**Test.** `an_expired_lines_saved_proof_needs_no_member`.

**Cost.** A run after the expiry makes a few calls to the ledger for each line.
