# 2140. Bug: an ordered transaction followed a mistyped id of one in flight

**Found by** an independent tester. It is what [1604](1604-bug-an-ordered-transaction-followed-a-mistyped-id.md) left.

**Seen.** A transaction that named its predecessor with a wrong last bit was confirmed, if the predecessor was in flight at another member, or older than the member's checksums. Two mistakes could also cancel in the checksum.

**Cause.** Sequencing compares a part of each id (S6), and the gateway passed on whatever it could not show to be mistyped.

**Fix, for honest members.** The gateway now passes on only what it can show to be right. The whole id must be one that a client has lately sent it, or that of an entry in its log, in memory or by one read of the entry's tree (W25).
Otherwise it waits for the predecessor, and says `out_of_order` once 300 ms have passed and a quorum has confirmed that its log is current (R7). The checksums are gone.

Entry 1604 had two objections to reading the disk. The check now comes before the checkers' queue, so they never wait. And the rest of the stream waits behind it, so nothing overtakes.

**What is left.** A Byzantine member, or one of 0.2.0, can still put such a transaction in its lane. No rolling upgrade can stop that:

| option | why not |
|---|---|
| Compare whole ids when a batch is derived | A member of 0.2.0 derives another header from the same committed block. With two of four upgraded, neither header gets a quorum, and no member may sign a second (C1). Any client could so stop the network for good. |
| Refuse to vote for such a block | The lane's bundles are still due (T4), so any client of a member of 0.2.0 could depose every leader. |
| Call the lane bad (K2) | Honest members would reach different verdicts, which is the first row again. |

It needs a new protocol that begins with an epoch (N13). Stored formats could stay, as a start could hash the unexpired transactions again. The known issue keeps its test, and is narrowed to that case.

**Tests.** The three in `crates/member/tests/gateway/predecessors.rs` failed before.

**Cost.** A stream waits while a predecessor that went elsewhere is looked for: until its final certificate after a failover, and 300 ms if it never comes. A member that cannot reach a quorum refuses such a transaction as `stalled`.
The remembered ids take about 5 MiB, where the checksums took up to 13. We did not measure throughput.
