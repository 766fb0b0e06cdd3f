# 1203. Bug: old disks contradicted a settled confirmation

**Found by** [a review](409-a-review-of-what-we-called-impossible.md), which called it a choice. An independent tester then showed it on real processes.

**Seen.** Three of four members started on snapshots, 4 s before the ledger. A second transaction got a final certificate for position `0:0`, which had settled.

**Cause.** A start waited 2 s for the ledger, and then joined by any quorum, even one whose members had all just started and knew only their disks.

**Fix.** Being informed (R19). A member neither joins nor answers a peer's start until it has heard from the ledger, or has had an answer to its own start. So an answer itself says "I am informed", and no message changes.
It lasts as long as the process, through changes of epoch and into a staged binary. A member that waits says `waiting_for_ledger`, and logs why. SIGUSR1 to one member lets all go on.

Not every answer of a ledger counts.

- The stand-in may itself be an old copy. It counts once its wait after a start is over, and if it matches the member's log. One that is catching up shows no header. A waiting member still witnesses and posts, so the two cannot wait for each other.
- An Ethereum node may have been restored with the member. It counts at a block whose time is later than the member's start. A limit on the block's age would let a recent snapshot pass.
- Until then its header is still taken, as it can only raise what the member waits for.

**Tests.** These failed without the fix: `a_quorum_of_old_disks_waits_for_the_ledger_and_contradicts_nothing_settled`, `a_quorum_of_old_disks_waits_while_its_ethereum_node_is_behind`,
`one_operators_signal_lets_the_committee_go_on_for_one_start` and `members_that_have_all_just_started_join_only_once_one_is_informed`.
These pass with it and without, and guard what must not change: `a_committee_that_keeps_a_quorum_running_needs_no_ledger_through_restarts_and_changes` and `members_that_all_become_their_next_binary_at_once_need_no_ledger`.
Eight system tests and one episode of the fault player restart every member with the ledger down. Each now sends the signal, and the tests first require the wait.
Seed 1000000221 of the simulator then stalled. It gave a member the ledger's answer only at its start or at the end of a cut, and not at all if it was paused then. It now repeats the answer, as the real monitor does.

**Cost.** After an outage of all members, nothing is confirmed until the ledger is back or an operator acts. If the stand-in has restarted too, they also sit out its wait. On Ethereum they wait for the next block, about 12 s, and for as long as the best member's clock is ahead.
A member of 0.2.0 answers every start, so any order of upgrade works, and the protection is whole once all have upgraded.

**What is left.** While the ledger is silent, a Byzantine member can inform more than f old disks, and so can one that kept running but was cut off from what settled. Only making every start wait for the ledger prevents that, and a rolling restart would then stop during its outage.

**Rejected on paper.** A flag in reports would have changed the protocol. A command-line flag or a file stays in a unit or a snapshot, and is then in force at the restore that it should guard. The admin port has no authentication.
A longer timeout only moves the race.

**A slow clock.** An independent tester set one member's clock back for its first 3 s. It took an old Ethereum node for a current one, and informed the others. The node must now also have shown a newer block than its first
(`a_slow_clock_does_not_make_a_node_that_stands_still_current`). A node that is still syncing passes that, which is a known issue. Comparing the clock with a quorum's is left to try.
