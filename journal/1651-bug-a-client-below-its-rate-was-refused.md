# 1651. Bug: a client below its rate was refused

**Seen.** An independent tester sent one transaction every 2 s with a token's rate of 1, beside another client. Six of ten were refused.

**Cause.** What an address had lately taken decayed by a factor at each sweep. Other traffic made sweeps frequent, so it took seconds to reach zero.

**Fix.** That measure is gone with [1650](1650-bug-one-busy-address-shut-out-larger-transactions.md). A debt falls with time alone. **Cost.** None beyond that entry's.

**Test.** `a_client_below_its_rate_is_not_refused_if_there_is_other_traffic`, which was first an expected failure.
