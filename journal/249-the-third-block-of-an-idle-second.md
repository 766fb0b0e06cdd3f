# 249: The third block of an idle second

**How it showed.** On a busy machine, the tests' own `an_idle_committee_sends_a_few_messages_for_each_empty_batch_and_no_more` failed with "11 batches in 3998 ms".

**Cause.** The test was wrong. It allowed two blocks a second: one for a round, and one that ends a view. But a leader also opens its view with a block if the handover is not committed within `block_ms` (E5).
In the simulator an idle committee makes two blocks a second with syncs of 2 ms, and three with syncs of 60.

**Fix.** The test reads the headers, and counts those openings apart. The other blocks have the same bound as before, and the openings one a second.
That a fast committee makes no opening is now held by `a_view_opens_with_an_empty_block_only_if_the_handover_is_slow_to_commit`, where time is simulated.

**Cost.** None.
