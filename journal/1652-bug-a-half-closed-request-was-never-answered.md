# 1652. Bug: a half-closed request was sequenced and never answered

**Seen.** Known since [642](642-reloading-and-a-key-that-runs-twice.md). An independent tester got no answer to 300 of 300 such requests, and three quarters of them were sequenced.

**Cause.** `hyper` takes the end of input for a client that has left. Its `half_close` setting had been tried and taken out, because readers that had left then kept their places in quiet feeds.

**Fix.** The setting is on, for every server. While a response is a feed, the socket itself looks for the end of input, each time that `hyper` flushes it.

**Cost.** An HTTP/1 client that really leaves during any other call is noticed only when that is answered, so its queued submissions are no longer withdrawn.

**Tests.** `a_request_is_answered_if_its_sender_closes_its_half`, first an expected failure. `a_quiet_feed_ends_when_its_http1_reader_leaves` now gives its feed the headers that real ones have.
