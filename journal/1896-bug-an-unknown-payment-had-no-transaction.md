# 1896. Bug: in Python, an unknown payment had no transaction

**Found by** an independent tester. A program for 0.2.0 that logged `outcome.transaction.id` died while a moved wallet searched. It was a regression of [1880](1880-bug-an-old-copy-of-a-wallet-paid-again.md).

**Cause.** The key has no attempt then, and the wallet gave `None` against the field's type.

**Fix.** It gives an empty, committee-only transaction that expired at time 0. An exception would also break such programs, and a live transaction could be submitted by the caller and pay twice.

**Tests.** Python's `an_old_copy_finds_in_the_log_what_it_lacks`.

**Cost.** The id that such a program logs names no payment.
