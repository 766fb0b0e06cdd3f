# 2400. Version 11 of the members' protocol, and the upgrade to it

**The problem.** Several changes to the pipeline need new messages, and a later one needs a second lane for each member. Each version costs operators a change of committee, so they share one.

**Lanes.** A lane's number is its member's, with the top bit set for the bulk lane. So every released bundle, name and signature is that of a light lane, byte for byte.
No member sends, acknowledges or holds a bulk bundle yet, and no block may name one (B5): verdicts on signatures still go by member. The pool has only the light lanes.

**The checkpoint.** We meant it to have 2n cursors always. That is wrong for one kind of network. A first epoch with the stand-in ledger names no protocol, so its operators can stop all members and start
the new binary in the same epoch. A member may then derive a block for which it has already signed an early share, and another encoding would give another header: a lost pre-confirmation, and evidence against an honest member.
So bulk cursors are written only once one has left its start, marked by the top bit of the count. Decoding refuses the long form with nothing in it, so each state has one encoding.
A test decodes and encodes every checkpoint that a release wrote.

**The upgrade.** `testing/released/upgrade.sh` upgraded four members from the binary of `4e01fe61` under 5,000 a second, with one of them down across the change. The new build was a development one, and everything shared four cores.
All 100,000 were confirmed and settled, none was refused, and the longest gap was 740 ms. A second run, of a build with store 8 and bundles of version 3, gave the same, with a gap of 762 ms.
Hosted checks have no old binary, so a test starts this build on the directories that the old one left at its handover. The closing proof fixes their addresses, so that test takes a lock.

## The choice of lane

`admission/lane_choice.rs` decides which lane a flow uses. It is tested, and nothing calls it yet. A flow is light while the light lane has room, and the heaviest by its weight moves when it has none.
It counts what waits in admission as well as what is in the lane, so a burst starts in the bulk lane and never fills the light one. A flow that moves pauses until its part is sequenced, which keeps its order even if the new lane is the faster.
A flow is forgotten as soon as it has nothing in flight, so the state needs no timer. Finding the heaviest reads every flow, once for each move.
