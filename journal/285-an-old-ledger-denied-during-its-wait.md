# 285. An old ledger denied things while it waited for witnesses

**How it showed.** Two independent testers started the ledger on old copies of both directories. Until a member called, its status gave a lower round and posted height,
a final round was `not_found`, and `ProveAbsence` said that a settled transaction could still be forced. With no quorum up, `larkspur force` also gave up after 10 s of the ledger's 20.

**Cause.** Only look-ups and signatures waited (G22b), and the Rust and Python SDKs waited less than the ledger.

**Fix.** Every answer that says what the ledger lacks waits. At first we missed the status in the answer to a post, which a third tester found. `/readyz` does not, as a balancer must route witnesses to the ledger. The SDKs give the ledger 30 s.

**Test.** `a_start_denies_nothing_before_witnesses_have_spoken`, and `a_transaction_that_no_member_takes_is_saved_and_can_be_forced`.

**Cost.** The status comes up to 2 s after a start, or 20 s without a quorum. A ledger that has gone silent is noticed after 30 s, where it was 10 in Rust and 5 in Python.

**What is left.** Such a ledger stops, and does not catch up. Witnesses do not hold the open round's forced transactions, so it could not honour its receipts. It is a known issue.
