# 3361. Bug: `pay` never finished old orders, and let fresh ones expire

**Found by** an independent tester.

**An order that needs a search.** Once its id was pruned, an order's fate took a search of the log. The SDK keeps that between calls, but `pay` made one call and ended, so a search of over 30 s never finished. It also ignored the proof that it had saved.
Now an expired order's saved proof is checked first. A final one needs no server. A pre-confirmation is checked at the ledger by its position, as a restart may have dropped it. Otherwise `pay` calls again for as long as `Wallet::searched` rises. That is the greatest height ever read, so a server that makes the search begin again cannot keep it going.

**A fresh order behind late ones.** `pay` took 2,000 orders at a time, by their files' names, and a late one held its place for 30 s. Orders that can be sent now come first, by their expiry. Late ones still wait for their timeout, as a round may close meanwhile and let their next attempt be sent.

**Tests.** `an_expired_orders_saved_proof_needs_no_look_up_by_id`, `a_wallet_says_how_far_its_search_for_an_order_has_come` and `orders_that_can_be_sent_come_before_late_ones_and_the_soonest_first`.

**Cost.** `--timeout` no longer bounds an order whose search advances. If the ledger hangs, an order with a saved pre-confirmation takes twice the timeout.
