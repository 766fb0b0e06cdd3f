# 1505. Bug: a rate limit kept a long round from being read

**Found by** an independent tester.

**Seen.** With ten blocks a search and 25 calls a second, no member had read a round of 300 blocks after 14,000 calls.

**Cause.** Every error halved the page, with no pause. Pages never grew, and a failure discarded all that had been read.

**Fix.** A call that meets a rate limit is repeated after a pause, in all three languages. In Rust that is alloy's layer, so it covers sending too. A search keeps its progress across attempts, its pages grow again, and it stops at the round's last transaction.
A gap in the offsets sends it back to the last page that had one, as a backend that lags answers with no events.

**Rejected.** alloy's own policy. It repeats code -32005, which providers also give for a search that is too wide, and waits as long as the server says.

**Tests.** `a_long_round_is_read_in_spite_of_a_rate_limit`, `a_search_goes_on_where_it_was_refused_and_waits_out_a_429`, and the SDKs' tests of [1506](1506-bug-late-finality-made-every-round-unverifiable.md).

**Cost.** Up to four searches of 6 MiB stay in memory. A provider that refuses everything is reported 7 s later. TypeScript cannot see the HTTP status, and so repeats any failed request that has no JSON-RPC error.
