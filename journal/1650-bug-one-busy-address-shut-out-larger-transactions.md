# 1650. Bug: one busy address shut out the larger transactions of others

**Seen.** An independent tester kept one address just over `setup join`'s limit for clients without a token. Another, which sent 15% of that limit in transactions of 40 KB, had 0 of 13 confirmed.

**Cause.** All addresses of a client drew on one token bucket, in which a busy one left at most 32 KiB.

**Fix.** The bucket is gone. Each address has a debt, and the client's rate pays all debts off at the same speed. With n addresses in debt, each may owe an nth of a second's worth,
which one that keeps to an nth of the rate never exceeds. A client that keeps to its whole rate is never refused, however it spreads over addresses.
An address with no debt may send one transaction of any size, while the client owes under two seconds' worth. So one that is larger than a second of the rate is now parsed, and called `oversized`, where it was `rate_limited` for ever.

A second tester found the same between the connections of one address, as behind a proxy. They now divide their address's share by debts too.

**Cost.** Addresses that arrive one after another with large batches get 1, 1/2, 1/3... of a second's worth at once, and then wait until that is paid. No rule avoids that: the first may take a whole second's worth, and the second must still get its share.
The rate over time is unchanged. A transaction larger than its address's share of a second is still refused while the client owes two seconds' worth, or fresh addresses could add without limit.

**Tests.** `one_busy_address_does_not_shut_out_the_larger_transactions_of_others` and `a_transaction_larger_than_the_anonymous_rate_is_not_called_rate_limited`, both first expected failures.
`an_address_within_its_share_is_never_refused_and_floods_get_only_the_rest` draws sizes, batches and pauses for up to 40 addresses.
