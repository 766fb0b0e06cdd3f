# Members waited for room that only they could make

**Who found it.** An independent tester, in the fix of [3401](3401-bug-members-filled-their-disks-and-could-not-start.md).

**How it showed.** The ledger was healthy and everything was settled, but f+1 members said `disk_full` for good, and nothing was confirmed. There were three ways to get there: clients forced transactions during a stall, one member took a burst without asking its peers about room, or 0.3.0 had filled the disks.

**The cause.** A member pruned only by rounds that its log had absorbed, and on an exhausted disk its log waited for room. It could go by the ledger's round only if a settled batch had absorbed a later round than its own log had. No such batch exists when no quorum can write.

**The fix.** Pruning takes two rounds: a late one that a batch absorbs, and one that settles that batch. The history bound (R18) is unchanged.

1. The second round need not be absorbed. A member whose disk is full and whose log stands still reads the last settled batch from the ledger, compares the ledger's log with its own, and prunes by that.
2. The first round must be absorbed. So a member keeps its last margin until the ledger has closed a round that puts its whole log below the bound, and then spends it. To spend it at once would give it to the burst that has filled the disk. To allow only empty batches would not help, as the write that waits holds payloads, and the log cannot skip it.

To prune by the ledger's clock alone would need no write. But it deletes batches whose ids a member may need to derive the next ones, so we did not.

**What it cost.** A member with a full disk reads two batches from the ledger for each round. After a burst, the committee stands still for a lifetime and a few rounds. A disk that stays exhausted for that long may be filled to within 1 MiB of the reserve.

**What is left.** The margin (64 MiB by default) must hold all that comes before the late round: pending payloads, and the forced transactions of earlier rounds. A disk that 0.3.0 has filled with large payloads has no margin. Such disks must be grown.

**The tests.** `crates/cli/tests/system/exhausted_disks.rs`.

A test of what is left was withdrawn, as its members found room in one run of ten. Its ballast leaves up to 1 MiB, and deleted trees add to that, which is the likely reason.
