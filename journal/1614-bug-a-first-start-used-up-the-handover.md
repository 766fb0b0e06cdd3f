# 1614. Bug: a first start used up the handover

**Found by** an independent tester.

**Seen.** A member's first restart abstained for up to a whole term, if it came within ten rotations of the network's start.

**Cause.** No operator can mark a start as the first (R12), so that one asked for a handover, and was charged for it (E6).

**Fix.** The first nonce of each member that a leader sees in its log is not charged. A rule that blank disks ask for no handover would have made a late founder wait instead.

**Test.** `the_leader_hands_over_at_a_members_first_restart` was the known issue.

**Cost.** A Byzantine member can end one more term after each start of a leader. The rate in the long run is the same.
