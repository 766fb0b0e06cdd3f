# 234: A Byzantine member can reorder a stream

**How it showed.** Under `reverse-streams`, `StreamOrder` broke in 40 of 40 runs, with 4 or 31 members, whether or not the attacker led.

**Cause.** A stream's order exists only in its entry member's lane. Every member sees that lane's bundles before they are ordered, and may put the same transactions in its own, in any order. The first copy gets the position (S4).

**Why it is open.** Compare two runs. In one, a client sends a and then b to an honest member, and an attacker copies b into its own lane. In the other, that member is slow, and the client
also sends b to a second member, as a hedge. The other members see the same signed bytes in both runs. In the second they must sequence b without waiting for the slow member, which may be dead. So they do in the first.
Only something that the client signs, such as a predecessor or an entry member, can tell the runs apart, and that is a new transaction format.

**Test.** `known_issue_a_member_that_copies_transactions_into_its_lane_reorders_their_stream`.
