# 940. Cheaper blocks, but no more of them

Pairs are p50/p99 in ms, on `continent`.

**Problem.** [Cheap and frequent blocks](740-make-a-block-cheap-and-then-frequent.md) were reverted, as fault tests failed for reasons that nobody knew. Members were left using more CPU than `df182bc1`, and nothing had been timed on separate machines.

## Frequent blocks lose on separate machines

Single runs of 10 s on 31 eight-core machines with IFMA, at 40,000 a second. Their hosts took between 0 and 60% of their CPU time, which differed from run to run.

| | all up | CPU a transaction, µs | ten down |
|---|---|---|---|
| `df182bc1` | 166/239 | 26.0 | |
| without the reverted code | 168/239 | 27.2 | 197/264 |
| with it, blocks every 20 ms | 146/250 | 28.3 | 239/395 |
| with it, every 12 ms | 140/195 | 35.7 | **half refused** |

The simulator gives about 8 ms of the gain to more checkers, and 5 to the step from 32 to 20 ms. With ten down, the slowest member must do every block's fixed work, and `Pace` slows only a leader that is itself short of CPU.
So **blocks stay 32 ms apart**, and every limit that counts blocks stays as it was. A leader could follow the slowest member that its quorum needs. We did not build that, as frequent blocks cost more CPU than `df182bc1` even when they work.

## What each saving gains

22 members at 10,000 a second for 4 s, on one 32-core machine without IFMA, each commit in turn, three times. Its host was short of CPU in the first two rounds, so `Pace` made fewer blocks in them.

| | CPU a transaction, µs | third round's latency |
|---|---|---|
| `df182bc1` | 72.7, 66.5, 77.9 | 145/193 |
| the parent | 68.7, 73.5, 81.2 | 148/194 |
| running counts | 68.7, 73.0, 81.1 | 143/194 |
| fewer steps (Q2) | 67.1, 71.1, 75.6 | 144/188 |
| bundles' signatures in one batch (Q3) | 64.8, 70.4, 73.3 | 142/198 |
| two syncs (Q4, Q5) | 63.4, 68.3, 69.9 | 141/196 |
| one more checker (K1) | 63.5, 68.9, 67.7 | 139/199 |
| final shares wait a whole interval, and heartbeats | 63.9, 67.6, 66.4 | 142/197 |
| polling only the woken part of a link: **not kept** | 63.9, 71.7, 72.9 | 138/192 |

Running counts showed no gain here, and 2 µs in entry 740.

## All of them together

| | `df182bc1` | now | CPU a transaction, µs |
|---|---|---|---|
| 31 four-core machines at 40,000 a second, alternately | 151/198, 152/203, 153/242 | **141/188, 139/186, 136/178** | 21.9; 19.8 |
| the same with ten down, from region 1 | 182/300, 181/301, 175/280 | 172/403, 186/315, 167/265 | 20.4; 18.9 |
| 31 eight-core machines that were shorter of CPU, one run each | 167/244 | 149/208 | 24.4; 23.1 |
| the same with `block_ms = 20` | | 150/196 | 26.7 |
| the same with ten down, from region 1 and region 2 | not run | 224/428, 219/445 | 21.8, 23.5 |
| one machine, alternately: 22 members at 16,000 | 155/202, 158/213, 155/222 | 152/204, 149/200, 144/195 | 53 to 55; 48 to 50 |
| 31 with ten down, at 20,000 | 204/265, 196/272, 190/273 | 203/280, 181/241, 188/253 | 47 to 48; 45 to 47 |
| 31 at 40,000, which overloads that machine | 553/1,525, 587/1,315, 495/1,242 | 479/696, 649/1,856, 414/660 | 19; 19 |

The first two rows include other changes of the same time. The targets of 115/150, and of 160/220 with ten down, are missed.

## Why the tests failed

With blocks every 32 ms, five of the simulator's older tests failed. One was a real regression.

| test | cause | what we did |
|---|---|---|
| `bundles_that_cannot_be_acknowledged_do_not_slow_a_busy_lane` | A median of 318 ms, against 231 without the waits. A batch holds its room in the window until it has its *final* certificate, so holding final shares lowered a flooded lane's rate. | Final shares do not wait after a large block, or while work queues (Q5). The median is 236. |
| `every_member_may_come_back_on_an_old_disk_in_turn` | Too few old disks went unnoticed: 17 to 20 in twenty seeds, against 42 to 50 without the waits. No promise broke in 60 seeds. We did not find which wait exposes them. | It plays on until it has as many as it required before. |
| `every_log_is_lost_just_after_the_closing_header` | It needs one outcome of a race, which 22 of 24 seeds have. Its only seed was one of the other two. | It plays eight. |
| `a_backlog_waits_where_it_came_in_and_outlives_its_leader` | Clients draw from the same random numbers as the network, and offered 72,000 transactions where it needs 80,000. | It plays on until three runs have had that many. |
| `known_issue_a_faulty_source_can_delay_a_member_...` | None of its 21 seeds showed the bug. The 23rd does. | It searches further. |

We had guessed that weak recovery on slow links was the cause. None of those tests failed this time, but a late lane had meanwhile been made to stop filling.

**A sample of 2,100 seeds missed a second regression.** The whole campaigns found seeds 4000000877 and 4000001030 over the liveness bound, at 322 ms of 280 and 288 of 276.
Both have blocks every 60 ms and a tick of 14 ms or less. Each final share waited 55 ms for the next vote, while the bound counts waits in ticks. A share now waits only if that takes at most two ticks, and they take 178 and 191 ms.

## Not kept, or not built

- **One vector of acknowledgements** was not put back. It changes how the window reads queues, and showed no gain of its own.
- **Splitting small checks over threads**, in parts of 96 signatures, cut the wait for verdicts from 6.6 to 4.5 ms. On one machine it cost 4% more CPU, and clients waited 2 to 4 ms longer, in three runs.
- **Pairings on another thread.** A pairing of 1.4 ms in each 32 delays other work by 0.03 ms on average, and by 0.3 on a machine that is three times slower (reasoned). Waking a thread costs more than that there ([942](942-the-slowest-member-is-not-running.md)).
