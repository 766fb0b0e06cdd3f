# 782: Hold a start until its nonce is in the log

**Problem.** A member that has answered a peer's start gives no early share for a block that the peer may have signed and forgotten (R13). Each start so cost the blocks in flight their early certificates.
With f of 31 simulated members in a fast crash loop, about 40% of certificates were early. [Dialling sooner](691-redial-by-the-length-of-the-outage.md) only shortened the gap.

**Options.**

1. Delete R13. The argument for old disks in turn does not need it. But it prevents the shortest runs in which one member goes back before the last is ready, and the tests have those runs.
2. **Delay the answer instead of the shares. Chosen.** The leader proposes the nonce at once. Each member answers when that is in its log, and by then every block in flight descends from it.
   To the rules of safety and to their model this is a request that was slow to arrive, so neither changes.

**What it costs.** The member joins one commit later, unless it is still catching up by then, which it begins at once. A committee that is not committing may need the member, so a start is not held there.
A leader that leaves the nonce out delays the start by one deadline.

**Numbers.** With three of ten real members in a crash loop, 97 to 99% of certificates were early, and 81 to 88% before ([781](781-views-after-a-restart.md)).

**A mistake.** At first only the leader at the time of the request proposed the nonce. Members that restart together cause a handover just then (E6), so the later ones waited for the deadline.

**What is left.** A Byzantine member can still tell of a start to all but the leader. After a deadline they answer, and withhold their early shares, so clients get final certificates.
