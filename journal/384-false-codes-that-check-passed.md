# `check` passed false refusal codes, and two documents misled

**How it showed.** An independent tester changed one row of a real history to `lifetime_too_long`, `pruned`, `read_only` or an unknown code, and `larkspur check` passed all twelve such histories (D69).

**Fix.** An unknown code is false, and so is any that answers only a read or a post, or comes from a follower. So is `lifetime_too_long` from members, as no row has more than half of the greatest lifetime.
From the ledger it is not judged: a run may set that clock back, and a history does not list the faults. The audit, which has the faults, judges it.

**Test.** Five more codes in the checker's test of false refusals, which fail without the fix.

**Documents.** After a power cut, the runbook said to start the ledger first, and the ledger's page the members. A member waits 2 s for the ledger, and the ledger up to 20 s for members, so both now say: the ledger, and then at once the members.
The runbook listed `not_voting` as an answer of `/readyz`, but a member that does not vote always says `catching_up`. The name is gone. Only a test's rig could produce it, and that test now expects `catching_up`.
