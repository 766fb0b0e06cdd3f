# 960. Blocks grow with the log

**The problem.** A leader has eight blocks in flight. At 2 MiB each, that is about 400,000 ordinary transactions a second across a continent. A prototype with fixed blocks of 12 MiB removed that limit,
but in the simulator it took a client's longest wait under the stockpile attack from 1,569 to 2,905 ms, on links of 300 Mbit/s.

**The rule (E7).** A full block is 32 ms of the rate at which this member's log has lately grown, between 2 and 8 MiB. Optimistic proposals and the widest window follow it. Below about 170,000 a second nothing changes.

| question | first form | why it was wrong | now |
|---|---|---|---|
| What is measured | The certified cost of blocks | Copies cost their sender nothing, so one lane could make all members hold larger blocks. And large transactions have a low cost for their size, so their blocks held a third of the time intended. | The transactions and the bytes that got a position, each by itself. |
| By which clock | The member's own | A member that wakes sees its backlog as a high rate. Log time alone is no better, as a leader can hold it back for 5 s. | A batch counts while it is recent by both. |
| What a voter does with a larger block | It waits for f+1 votes | If more than f voters have a lower rate than an honest leader, as after restarts, its view fails. And the voter still fetched and checked the block. | It takes fewer at a time, so that no more is in flight than before. |

We found all three by reading. So we did a halt in the last answer: blocks with a QC could fill the bound, and only a later block could commit them. A view's first block is therefore exempt.

**Measured.** Four members on one idle 32-core machine without IFMA, `continent`, data in memory. The load was 40,000 transactions of 4.8 KB a second, which is the bytes of 500,000 ordinary ones. The leader was killed at 3 s and restarted at 6 s.
The second row also has the first two changes of [journal 961](961-the-slowest-machine-sets-the-rate.md). Runs alternated.

| | p50/p99 of each run, ms | refused |
|---|---|---|
| before | 1,219/none, 172/847, 197/1,326 | 24,930 in the first |
| after | 203/1,679, 186/1,009, 192/667 | none |

That is no clear gain. Without a disk a QC takes about 50 ms, so eight small blocks nearly suffice there. In all six runs the worst seconds were those in which the restarted member caught up.
On 31 machines a QC took 70 ms, and blocks grew to about 11,000 transactions.

**The price.** A Byzantine leader that keeps up a high rate with f+1 honest members can raise their limit. The 48 blocks that it can then leave to the others are 1.5 s of that rate.
A member that is catching up can hold 144 batches, which at 500,000 a second are 600 to 900 MB.
