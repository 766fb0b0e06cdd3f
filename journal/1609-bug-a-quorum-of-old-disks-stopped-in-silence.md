# 1609. Bug: a quorum of old disks stopped in silence

**Found by** an independent tester.

**Seen.** Three of four members started on old disks. The ledger showed each a share that it had forgotten. They said `catching_up` for ever, and logged nothing, though all that was confirmed had settled.

**The halt has no safe fix.** Take two runs in which d is cut off once batch h has been posted. In the first, nothing more happens. In the second, a, b and c certify batch h+1, and give a client its certificate.
In both, those three then go back to the same old disks. Every disk and the ledger now hold the same bytes in both runs. Any rule that goes on in the first makes another batch h+1 in the second, which contradicts the client's certificate.
Skipping heights or views does not help, as the client's transaction can still never settle at its position. An operators' command would only move the guess to people who know no more.

The same argument covers a quorum of lost disks, and more than f old disks that contradict what was never posted ([the specification](../docs/spec/recovery.md#old-disks-in-turn)). Only state that did not go back can tell the runs apart, and that is a mirror.

**Fix, of the silence.** A recovering member whose log has stood still for 3 s asks its peers whether they are recovering too (R20). If they are a quorum with it, it logs an error and says `quorum_lost`, and `LarkspurQuorumLost` fires.
It uses the roll call's messages with another number, so the roll call itself is unchanged.

**Test.** `members_say_so_only_if_a_whole_quorum_is_recovering`. `known_issue_a_quorum_of_old_disks_stops_the_committee` stays.

**Cost.** One small message to each peer every 3 s, from a member that is stuck.
