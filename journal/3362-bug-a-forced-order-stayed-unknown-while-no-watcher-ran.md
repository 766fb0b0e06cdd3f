# 3362. Bug: a forced order stayed unknown while no watcher ran

**Found by** an independent tester. On Ethereum, with the members and the watcher down, `pay --force` got final slots, and every run ended as unknown. An expired ledger-only order never lapsed.

**Cause.** Only `force --wait` closed an overdue round. A wallet only waited for one.

**Fix.** While a wallet that has an account waits for a fate, it closes the open round if the watchers have left it, and that round has the attempt's slot or would prove it dead. The waits of one account take turns, so 2,000 orders pay for one close.

**Test.** `with_no_member_and_no_watcher_orders_are_paid_and_an_expired_exit_is_proved_dead`.

**Cost.** The gas of a close, only when no watcher has sent one. While any order waits, the wallet has one more call to the node under way.

**Left.** `fate --wait` has no account, and so still waits for somebody else's close.
