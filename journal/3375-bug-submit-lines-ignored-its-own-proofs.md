# 3375. Bug: `submit --lines` ignored its own proofs

**Found by** an independent tester. Once the members had pruned the ids, every further run called confirmed lines unknown, with their proofs beside them.

**Cause.** It sent every line again, and never read a saved proof. [That was fixed only in `pay`](3361-bug-pay-never-finished-old-orders-and-let-fresh-ones-expire.md).

**Fix.** An expired line that the members do not confirm is confirmed if its saved pre-confirmation verifies and the ledger has settled it. `pay` uses the same check.

**Test.** `an_expired_lines_saved_proof_needs_no_member`.

**Cost.** A few calls to the ledger for each such line.

**A first form asked the ledger before the members.** An independent tester showed that a second run of 10,000 expired lines then took 11 s where it had taken 0.2, and would wait most of an hour for a ledger that froze meanwhile. Now the members are asked first, and the ledger only for as long as it answers. Only that tester's script shows this: no test does.
