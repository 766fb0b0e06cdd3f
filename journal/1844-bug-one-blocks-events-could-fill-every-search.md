# 1844. One block's events could fill every truncated search

**Found by** an independent tester, by reading [1525](1525-bug-a-truncated-search-kept-a-round-from-being-read.md).

**Cause.** A search went back to the block of its last event. If that block had as many as the provider gives, each attempt got the same answer, and the round was never read.

**Fix.** A block that is read again gets a page of its own. Halving all pages was rejected, as a backend that only lags looks the same, and would get ever more calls.

**Test.** `a_round_is_read_even_if_one_blocks_events_fill_an_answer_that_is_cut_short`.

**Cost.** One more call for each repeated attempt.
