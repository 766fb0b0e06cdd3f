# 1926. Bug: a member took its own queue for distance

**Found by** an independent tester. [485](485-a-member-takes-its-own-queue-for-distance.md) has how it showed, its cause and the first attempt.

**Fix.** Catching up uses the least round trip that it has measured, and takes a longer one only when no request has been open for 2 s (R10).
The first attempt forgot after a minute, so the loop came back in a longer catch-up. This rule does not forget while the link is in use.

**Tests.** `a_queue_of_its_own_requests_makes_a_member_ask_for_more` was the known issue. `a_committee_that_needs_members_which_are_far_behind_recovers_within_the_bound`, which stopped the first attempt, passes. We did not repeat the tester's run on real processes.

**Cost.** If a route grows longer during a catch-up, the least window stays as it was. The window then grows only by what arrives.
