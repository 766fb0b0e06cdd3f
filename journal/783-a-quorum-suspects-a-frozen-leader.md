# 783: A quorum suspects a frozen leader

**Problem.** A frozen leader keeps its links, and was noticed only after `silence_ms`, 300 ms. With it and two more of ten real members frozen, the worst 5 s had a p99 of 582 to 623 ms.

**Options.**

1. Lower `silence_ms`. With f down, a leader that finds one more peer silent resigns, and a prototype with 120 ms lost a view in two runs of four. The setting also judges disks.
2. List a peer as down once its answer to a ping is 50 ms later than its recent ones, and let only silence make a leader resign. The same runs gave 434 to 453 ms.
   But f+1 complaints replace a leader, so one honest mistake is enough for attackers. `large_bundles_that_half_of_the_members_lack_do_not_choke_slow_links` failed with an honest leader deposed.
3. **Report suspicion apart from being down, and act only on a quorum's (T9). Chosen.** Attackers then need f+1 honest mistakes at once, and skipping (T7) is as hard to abuse as before. That test passes again.
   Waiting for the farthest member costs time, but a mistake is now so cheap that an answer need be only 25 ms late.

The round trip is the longest recent one, from pings and from the question of the time, and falls by an eighth each second. So a peer that stalls now and then is soon given longer, and never more than `silence_ms`.

**Numbers** for option 3 against its parent, as the p99 of the worst 5 s in ms. The target was 400, and **real members miss it**.

| | before | after |
|---|---|---|
| simulated, the leader of 10 frozen, four seeds | 417 to 475 | 285 to 307 |
| simulated, the leader and nine more of 31, four seeds | 543 to 4,020, median 585 | 339 to 416 |
| 31 real members on one machine at 4,000 a second, the leader and eight or nine more frozen | 790, 598, 549 | 680, 569, 500 |
| the same with ten down throughout | 426, 264, 201 | 371, 248, 214 |

That machine's host was short of CPU in the first two pairs of runs. The 4,020 was not traced. In one simulated run, the last member suspected the leader after 170 ms, its timeout left at 210, the next leader proposed at 250, and certificates came at 350.
The first step is the one that can shrink. If members sent heartbeats unasked, suspicion would need no round trip, which would save up to 70 ms. But a leader would then lose its view for a stall of 75 ms. We did not build that.

**What it costs.** A leader that stalls for about 150 ms on one continent, or 100 ms in one data centre, loses its view. A member with little to do is pinged after 50 ms instead of 100.
With f down, a single member that does not suspect the leader leaves it to `silence_ms`. A Byzantine leader can still answer pings, and use its whole deadline.
