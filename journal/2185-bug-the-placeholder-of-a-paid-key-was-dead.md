# 2185. Bug: the placeholder of a paid key was dead

**Found by** an independent tester. While a restored Python wallet searched, `fate(unknown.transaction)` said `Dead` for a key that was paid, which allows a replacement.

**Cause.** The placeholder of [1896](1896-bug-an-unknown-payment-had-no-transaction.md) had expired at time 0.

**Fix.** It expires in the year 9000. Nobody takes a transaction with that lifetime, and no SDK or command can prove it dead. Python's `wait_fate` refuses it, instead of waiting for ever. The other SDKs have no placeholder.

**Test.** `test_the_placeholder_of_a_copy_is_never_dead`.

**Cost.** None.
