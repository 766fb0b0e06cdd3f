# 3376. Bug: `pay` gave up when the next attempt's search began

**Found by** an independent tester. If two attempts' lifetimes overlapped, and their ids were pruned, every run of `pay` ended as unknown while its search was advancing.

**Cause.** `pay` calls again while `Wallet::searched` rises. That was a height, which falls when one attempt is proved dead and the next one's search begins.

**Fix.** It is now the attempt's number and the height.

**Test.** `a_wallet_says_how_far_its_search_for_an_order_has_come`.

**Cost.** None.

**Left.** A client keeps 16 searches, and one beyond those lasts for only one call. So a directory with more lapsed and pruned orders than that, of different minutes, may need a longer `--timeout`. That was found by reading, and not run.
