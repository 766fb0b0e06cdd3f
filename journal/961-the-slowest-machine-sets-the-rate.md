# 961. The slowest machine sets the rate

**The question for 31 machines.** With larger blocks, what limits the rate? And why did a prototype confirm nothing for 4.6 s when ten members were frozen at 500,000 a second?
Neither the simulator nor one machine showed that stall. So each member now [logs its stages](../docs/operate/monitoring.md#finding-a-short-stall) four times a second.

The machines had eight virtual cores with IFMA, in the `continent` topology, with rounds of 2 s and the default traffic. Their hosts took back between 0 and 58% of their time (*steal*), unevenly,
and at 400,000 a second the tunnels between them took about a fifth. **Every figure is one run**, and pairs are p50/p99 in ms.

## The stall

It came again, for 4.5 s, and five views failed. Two members had 48 and 58% of steal, and could take in only 200,000 to 350,000 a second, although they had nothing left to check. No quorum needed them,
so they were 114 blocks behind before the freeze. After it, every quorum needed both, and they fetched two million transactions as fast as they could. The failed views were a symptom.

| design | verdict |
|---|---|
| Deadlines that know of data in flight | The leaders would stay, and clients would wait as long. |
| Slow the committee so that no member falls behind | No stall, but the slowest machine, or one Byzantine member, would set the rate even with all up. With f down the rate is the slowest survivor's either way, so the highest rate that survives faults would not rise. |
| [Vote without the payload](700-vote-without-the-payload.md) | It would shorten the stall. New payloads still need every survivor. Not built. |
| Take work from the slowest members | Built, as relief (K4). Checks were 30% of the time in which a machine was busy. |

So a member that cannot carry the load counts toward f. We had expected limits on serving, or indexing on the replica's task, to be the cause. They were not.

## The window

The other members confirmed 400,000 a second with 30% of their time idle, and a burst of 300,000 ran at 220,000 a second. The window grew by an eighth only in those samples that happened to have certificates.

The simulator timed each change alone: 16 members on 5 Gbit/s, with each transaction standing for 32.

| change | case | without | with |
|---|---|---|---|
| A queue that passes within a second does not keep the window from opening, and its floor is 250 ms of a high rate | 512,000, and disks stall at the start | 198/564 | 198/564. Only the unit tests' model shows a gain. |
| Spare checkers stay under a high load (with the row above) | 512,000, five frozen: the last second | 280/320 | 235/280 |
| | Overload, where only signatures cost time | 790,000 a second | **570,000** |
| Slow start | 1,024,000 from nothing | 391/627 | 201/370 |
| | A burst of 300,000: its slowest hundredth | 946 | 731 |
| | Twice the capacity of seven slow members | 126,000 a second | **119,000** |
| Relief | 512,000, five down, two members four times slower at checks | 400,000 a second, the rest refused | all, at 238/290 |
| The window sees the queues for deriving and indexing | Seven members, limited by deriving: a light client's median and longest | 1,030 and 1,670 | under 250 and 500 |

The spares cost two checks in seven there, and two in twelve with 31 members. We kept them because machines differ, and members agree on relief only roughly. With and without the window's changes, the stockpile attack gave the same
figures in three seeds, at 1 Gbit/s and at 300 Mbit/s. At first the passing queue counted at any load. That took a light client's median beside one flooded member from 296 to 313 ms, so it now needs a high load.

The table's slow start, which is also that of the runs below, acted at any rate. In the model of a slow committee spread over the world it then overshot, to 1,231 ms against a bound of 690.
It now needs an open window and a rate of 160,000 a second.

## On 31 machines, with all of this

Members had default settings. This build also had cheaper blocks and striped posting, and the hosts took less, so the gain is not this entry's alone. The leader and nine others failed at 6 s, and returned at 11 s.

| load, from a cold start | each 5 s | refused |
|---|---|---|
| 150,000, ten frozen | 161/311, 239/506, 247/360, 178/253 | none |
| 250,000, ten killed | 185/430, 281/631, 270/475, **301**/582 | none |
| 250,000, ten frozen | 182/432, **373**/946, **465/1,163**, **375**/799 | none |
| 500,000, no fault | **590/1,933**, **342**/766, **332**/545 | none |
| A burst of 300,000 on 40,000 | its second: 806/**1,400**, from 975/1,835 | none |
| 600,000, ten down | 115,000 a second were confirmed | the rest, within 631 ms at p99 |

Members that returned at 250,000 a second fetched about 630,000 a second. Of the two that we traced, each voted 5 to 6 s after it returned, and the others' median rose by 30 to 170 ms meanwhile.

## Jitter passed for a queue

In the last row the machines were 70% idle. A queue of 700 ms on cold connections had closed the window to 15,000 transactions. The slowest survivor's jitter then read as a queue of 15 to 25 ms, so the window grew by 5% in a quarter of a second.
The second design doubles the target under a high load, and creeps toward five round trips of the rate while the queue is under three quarters of the target. In the model, with 28 ms of jitter, it carries all of 500,000 a second after 1.5 s, against 315,000.

These runs are of a later sitting. The brackets have the worst machine's steal in percent, **which differs as much as the results do**, so the pairs show neither a gain nor a loss.

| load | first design | second design |
|---|---|---|
| 600,000, ten down: confirmed a second from the third on | 88,000 to 202,000 (51) | 425,000 to 506,000 (22) |
| 250,000, ten frozen: the worst 5 s | **324**/913 (33) | **782/1,761** (45) |
| 250,000, ten killed: the same | | 244/541 (36) |
| 350,000, ten killed: the same | | **311**/733 (31) |
| 500,000, no fault: the first 5 s, and the worst after them | **377/1,835**, 215/303, in 15 s | **360/1,458**, 245/367, in 45 s |
| 1,000,000, no fault: confirmed a second from the fourth on | | 674,000 to 747,000 |
| The burst: its second | | 811/**1,212** |

Only the first and the sixth rows had refusals. With the second design the SDK waited 333 ms for room, and not 500. Refusals still took 606 and 815 ms at p99, and we did not trace the rest, so the SDK is unchanged.

We played both pairs once more. With ten down, the second design confirmed 312,000 a second against 224,000, over the whole run. With ten frozen it gave 230/578 against 256/709. So it won three pairs of four, and we kept it.
