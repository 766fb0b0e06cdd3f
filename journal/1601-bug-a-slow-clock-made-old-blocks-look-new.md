# 1601. Bug: a slow clock made old blocks and batches look new

**Found by** an independent tester ([1203](1203-bug-old-disks-contradicted-a-settled-confirmation.md), [1398](1398-leads-left-by-the-testers-of-the-fixes.md)).

**Seen.** A member whose clock was a day slow was informed (R19) by an Ethereum node that was syncing blocks an hour old. A spare with a slow clock took any old batch for recent, and was informed by it.

**Cause.** Both compared a time with the member's clock in one direction only, so all that lay in its future counted as new. A restored virtual machine has an old disk and a slow clock together.

**Fix.**

- A node must show two new blocks, no sooner after each other than they were made, less 3 s. The second must be later than the member's start, and at most 12 s ahead of its clock.
- A batch in standby informs nobody. A joiner that accepted the plan in the same process needs no informing (N8), and any other starts like every member.
- A batch from the future is not recent, so a spare with a slow clock says `catching_up`, as one with a fast clock did.

**Rejected.** Refusing blocks from the future is not enough alone: a node that syncs passes through the slow clock's present. The test tries every such clock.

**Tests.** `a_slow_clock_does_not_make_a_node_that_is_syncing_current` replaces the known issue. `a_slow_clock_does_not_make_every_batch_recent`.

**Cost.** After an outage of the committee on Ethereum, members wait for two blocks instead of one. A node that lags by a constant time cannot be told from a current one by a clock that is slow by the same time.
That now informs only its own member ([1600](1600-bug-one-member-informed-old-disks.md)).
