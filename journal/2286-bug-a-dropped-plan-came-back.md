# 2286. Bug: a dropped plan came back, and blocked the next

**Found by** an independent tester. It came with 2300.

**Seen.** Two members of four could not check a plan, so the operators restarted all four to drop it. With one member then down, `epoch submit --quorum` of a second plan was refused 6 times of 6. It passed at once if those that could check were restarted first.

**Cause.** A restarted member objects to nothing, so a leader that still holds the plan proposes it. The member takes it from that block, and checks it until it expires. Each check takes the links from the second plan.

**Not fixed.** The thing to try is to forget, after a while, a plan that is known only from a block. We kept 2300, as the bug that it fixed stalled clients in every rotation.

We later weighed three fixes by reading, and built none, as there was no time for a tester to try a change of the protocol.

- Forget the plan after a while. A member cannot tell a dropped plan from one that a leader keeps back because of its objection. So each time it forgot, a leader would lose a view, which brings 2300 back in part.
- Check such a plan ever more rarely. No view is lost, but the plan waits longer after a repair, and each check still takes the links.
- Let no check take the links from a plan that expires later. An abandoned plan would then block a signed one, which `members_that_have_forgotten_the_plan_are_checked_all_the_same` forbids.

**Test.** `known_issue_a_dropped_plan_is_checked_until_it_expires` shows the checks, two minutes after the last holder went down. `known_issue_a_plan_that_waits_blocks_every_other_plan` shows the blocking.
