# 485: A member takes its own queue for distance

**How it showed.** An independent tester put one member of seven behind a link of 20 Mbit/s with a second of buffer and a round trip of 70 ms. It missed a burst of 20 MB, and restarted under 48% of that link.
Since [410](410-a-far-member-never-gained-on-the-committee.md) it takes 1.4 to over 3 times as long to rejoin, and refuses its clients meanwhile. Nothing is lost. **This is still open.**

**Cause.** The runs may always hold the batches of two round trips (R10). That round trip is the newest, and behind a deep buffer it includes the queue that those runs have made.
So the least window grows to 62 batches, runs are late and are asked for again, and their copies keep the queue long. The simulator cannot show this, as its small messages never wait behind batches.

**What we tried.** The tester's idea: R10 uses the least round trip to a quorum of the last minute. It is the commit "protocol: try the least round trip of a minute for the window of catching up", and the next one removes it.

| | as it is | with that rule |
|---|---|---|
| The tester's case, side by side, twice | 48 s and 118 MB; 31 s and 75 MB | 26 s and 64 MB; 24 s and 59 MB |
| A model of one queue, for 30 s | 238 copies for 360 batches | under one copy in 20 batches |

That confirms the cause, and is as fast as before 410. The tests of far members, the eight campaigns and the search passed.

**Why it is not in.** `a_committee_that_needs_members_which_are_far_behind_recovers_within_the_bound` failed with it: a member had confirmed nothing when the bound of 4,845 ms was over.
About a quarter of that scenario's other seeds miss the bound anyway, so this may be chance. But the larger window may also help those members, and we did not find out which.
The next attempt should compare the share of misses over many seeds, and fix that known issue first.

By our reading, the rule also has two limits. A member that keeps its link full for over a minute forgets the round trip of the empty link, and the loop returns. A member whose route grows long waits a minute for its larger window.
BBR drains its queue now and then to measure again, which would cure the first, and allow a shorter memory.

**Why 410 stays.** Without it, a far member may never rejoin. Here no run has shown more than a delay, though two were not over after 100 s.

**Tests.** `known_issue_a_queue_of_its_own_requests_makes_a_member_ask_for_more` is that model.
What 410 left has a test now too: `known_issue_a_member_with_a_round_trip_of_1_500_ms_does_not_rejoin_in_time`.
