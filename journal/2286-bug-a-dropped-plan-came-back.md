# 2286. Bug: a dropped plan came back, and blocked the next

**Found by** an independent tester. It came with 2300.

**Seen.** Two members of four could not check a plan, so the operators restarted all four to drop it. With one member then down, `epoch submit --quorum` of a second plan was refused 6 times of 6. It passed at once if those that could check were restarted first.

**Cause.** A restarted member objects to nothing, so a leader that still holds the plan proposes it. The member takes it from that block, and checks it until it expires. Each check takes the links from the second plan.

**Not fixed.** The thing to try is to forget, after a while, a plan that is known only from a block. We kept 2300, as the bug that it fixed stalled clients in every rotation.

**Test.** None of its own. `known_issue_a_plan_that_waits_blocks_every_other_plan` shows the blocking.
