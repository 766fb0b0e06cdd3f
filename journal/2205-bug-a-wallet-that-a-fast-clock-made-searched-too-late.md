# 2205. Bug: a wallet that a fast clock made searched too late

**Found by** a review of [2189](2189-bug-a-mark-dated-ahead-hid-the-gap.md). A copy that has no payment begins its search at the time when the wallet was made. `create` has no network, so nothing checks that time.

**Fix.** Only in part. If that time is still ahead by more than the greatest lifetime, the copy searches from the start of the log. It used to search from the present.

**Left.** Once that time has come, nothing in the copy shows that it was wrong. A search from the start for every unused copy would fail on a ledger that prunes, and a wallet that signed nothing before that time could not pay for hours. We built neither.

**Tests.** A new case of `a_wallet_that_was_made_by_a_fast_clock_searches_from_its_last_payment`, in all three SDKs, and `test_known_issue_an_unused_wallet_of_a_fast_clock_searches_too_little`.

**Cost.** Such a copy reads the whole log, or says that it is pruned, until its owner shortens the search.
