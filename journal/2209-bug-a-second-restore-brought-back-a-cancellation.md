# 2209. Bug: a second restore brings back a cancellation

**Found by** an independent tester, in all three SDKs. A key was cancelled between two backups. The older one was restored, and paid it. Then the newer one was restored, and called it cancelled, although its own search had found the payment.

**Cause.** A saved `cancelled` is believed with no search, and is never compared with what a search has found.

**Fix.** None was built, for lack of time. A copy could say unknown of a cancelled key until it is whole, and let a transaction that it has found follow the cancellation.
That changes rule 3 and the vectors, and a moved wallet would no longer give every saved outcome without a network. It is the next thing to try.

**Test.** `test_known_issue_a_second_restore_brings_back_a_cancellation`.
