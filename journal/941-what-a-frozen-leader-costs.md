# 941. What a frozen leader costs

**Problem.** With the leader and nine more of 31 frozen, the worst 5 s had a p99 of 500 to 680 ms on real members, and about 410 in the simulator ([783](783-a-quorum-suspects-a-frozen-leader.md)). The target is 400.

**Where the time went.** A throw-away build had each member record when it sent each kind of message. Times are in ms from the last proposal, at the median member unless stated, for 31 members on one machine.
All runs have heartbeats. The first three are at 8,000 a second, and the last three at 4,000, with the change to L8. The host was short of CPU in the first, fourth and fifth.

| first timeout | next proposal | last vote | early share | certificate | p99 | |
|---|---|---|---|---|---|---|
| 251 | 431 | 478 | 567 | 608 | 629 | The next three leaders were frozen too. |
| 266 | 328 | **430** | 521 | 568 | 573 | Two voters fetched a bundle. |
| 198 | 243 | **415** | 496 | 525 | 555 | Thirteen did. |
| 244 | 274 | 331 | 410 | 478 | 604 | `df182bc1`, alternately: 860 |
| 221 | 282 | 327 | 396 | 452 | 432 | 738 |
| 176 | 237 | 276 | 335 | 395 | 343 | 582 |

A real member can freeze between two writes of one bundle, which a simulated one cannot. The new leader proposed such a bundle optimistically, and voters waited 50 ms for it before they fetched it. That was the gap.

**What we changed.**

| change | gain | what f Byzantine members can make it do |
|---|---|---|
| No optimistic proposals for a member that has been quiet for 100 ms (L8) | 60 to 130 ms, in two runs of three | Delay their own bundles. |
| A leader sends heartbeats after it proposes bundles, so a ping needs no round trip (T9) | 45 ms at 70 ms of round trip (reasoned) | Nothing: only the leader's own block makes voters expect them. |
| A new suspicion of the leader does not wait behind the last complaint | up to 20 ms (reasoned) | About twice as many complaints while one of them leads. |
| Checks are assigned again when a checker is down or frozen (K1) | a message delay and a check, for the blocks in flight (reasoned) | Have others check as if they were down, as before. |

In the simulator, `outages` with region 1 frozen went from a p99 of 518 (entry 740) or 339 to 416 (entry 783) to 361, and 316 for region 2. Those runs differ in length, so they compare poorly.

The p99 of runs of 5 s, for 31 members at 4,000 a second on one machine, alternately. The last rows are the worst 5 s of single runs on separate machines at 40,000 a second, some of them short of CPU.

| the leader and nine more | `df182bc1` | now |
|---|---|---|
| frozen | 563, 631, 548 | **347, 375, 388** |
| cut off | 630, 707, 676 | 501, 458, 476 |
| frozen, on 31 machines | 594 | 434, and 483 in another sitting |
| cut off, on 31 machines | 733, in another sitting | **709**, and 680 in another sitting |
| killed, on 31 machines | 358, in another sitting | 307 |

A member that is cut off sends its clients heartbeats for another 100 ms, so they leave it that much later. With 50 ms, the same runs gave 372, 436 and 461.
We did not keep that: under a light load, healthy peers are quiet for longer, and clients would leave healthy members.
On 31 machines, confirmations paused for only 250 to 310 ms when ten were cut off. So their p99 is probably that of clients which leave late, but we did not trace it.

**What it costs.** A leader that stalls for 100 ms loses its view on one continent, as it already did in one data centre.

**What is left.** Each further frozen leader in a row costs 45 ms, and with ten frozen the next is so in three cases of ten. The first block after a TC gets no early share until it commits (C7), which costs 50 ms.
Both are safety rules, and we left them. So the target is met only when the next leader is up and no needed member is short of CPU.

**Wrong guess.** We suspected the SDK's failover from frozen members. In the runs with CPU to spare, p99 was no later than the first certificate.
