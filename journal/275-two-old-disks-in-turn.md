# 275. Two old disks in turn contradict an early certificate

This records a first attempt, which failed. [277](277-early-shares-wait-after-a-start.md) prevents the run, and renames its test. The specification had claimed that a design could act in only three ways,
which was false: a member can withhold its early share without giving up the view.

**How it showed.** The review of storage scripted four replicas. Two came back on old disks, the second after the first was voting again, while the leader was cut off from one of the others.
The leader's client got an early certificate, and the other three then certified a rival. Nobody was Byzantine. Asking the ledger ([188](188-members-on-old-disks-did-not-ask-the-ledger.md)) does not help, as nothing had been posted.

**Cause.** Joining takes what a quorum knows at that moment. A share that is on its way to a slow member is not among that, and can still become part of a certificate afterwards.
So a member on an old disk is faulty for longer than it looks, and the run has two faults at once. [The specification](../docs/spec/recovery.md#old-disks-in-turn) has the run, and the argument.

**What we tried.** Each was played with the script in `crates/protocol/tests/old_disks.rs`, unless it says otherwise.

| rule | result |
|---|---|
| A member that starts gives up the view in which it joins. | The contradiction remains. What it forgot was signed before, and the second member still adds its share. |
| Every start recovers by a nonce (R3), as with an empty disk. | The first member does not say that it is back. But after a power cut of all, nobody could commit a nonce: that is the known issue of more than f lost disks. |
| A member gives up its view when it answers one that joins. | The early certificate never forms, so this run is safe. But a member that joined 20 times in a second made 25 views fail, and a Byzantine one could do that for ever. |
| Crash vectors. Not built. | They would stop this run, but not the same one with seven members and a Byzantine collector of shares, unless clients check them. |
| A member says ready only once the view has ended, and signs meanwhile. Not built. | Every start would take up to 10 s longer, and it protects only against an operator who restores disks one by one and waits in between. |

A limit on how often a peer may end a view would leave f Byzantine members able to depose f honest leaders in a row, again and again, which breaks [the bound on delay](../docs/spec/liveness.md).

**What we had believed.** That nothing on one disk can prevent it. That is true once both disks are old, but the third rule shows that it is false for disks that go back in turn. We have not shown that no acceptable rule exists.
Shares that sign a crash vector may be one, at the price of a new format for certificates.

**Tests.** `known_issue_two_old_disks_in_turn_contradict_an_early_certificate`, with controls for current and for empty disks. `a_member_that_keeps_joining_deposes_no_leader` holds any later fix to what the third rule broke.

**What an operator can do.** Give each member [a mirror](189-both-safety-files-were-on-one-disk.md), and never restore a backup.
