# 1928. Bug: a member 1.5 s away never rejoined

**Found by** the simulator, as the rest of [410](410-a-far-member-never-gained-on-the-committee.md).

**Cause.** The batches that such a member fetches are a round trip old, which is 47 batches, and a report adds some more. It follows consensus only within 48, so it went on fetching for ever.

**Fix.** That limit, and the one at which it asks for bundles again, grow by what is made in the round trip beyond 1 s, up to another second (R11).
It is the least round trip over each link, so a queue does not pass for distance. Nothing changes for a member that is within 1 s of a quorum.

**Tests.** `a_member_with_a_round_trip_of_1_500_ms_does_not_rejoin_in_time` was the known issue, and `a_member_with_a_round_trip_of_2_s_rejoins` is new. One run at each 100 ms from 1.0 to 2.9 s kept the liveness bound.

**Cost.** Such a member may take transactions while it is up to 79 batches behind. Its denials still need a quorum's answer (R7).
