# 2401. What closed the window, and what keeps it open

**The problem.** On 31 machines with ten down and one slow survivor, 10,000 to 30,000 a second were confirmed on machines that were three quarters idle. A peak took three seconds to get going.
The window (L6) narrowed for any queue over its target, and three kinds of queue are no overload:

1. **Cold connections.** Their own windows open only under load. Ours narrowed, and then reopened by a thirty-second in each 50 ms.
2. **A slow member.** It reads a queue at any load, and with f down every quorum needs it. At 40,000 a second the window fell from 49,000 transactions to 10,000, though only 7,000 were in flight.
3. **The backlog of a failed view.**

The simulator showed the first only once its connections could start slowly (`measure --slow-start-ms`). That model was the most useful step.

## What we kept

| rule | why |
|---|---|
| A queue under 250 ms does not narrow a window that is under half full, while the member's own lane is too. | All that is offered is being carried. |
| For its first second, a queue on the links, or any queue under a high load, holds the window. If it passes, it is forgotten. Links that are really full narrow it by an eighth in each 50 ms: their rate is low, and does not rise. | Such queues need load to pass. |
| A queue on the links sheds no backlog for 400 ms. | Every burst on cold connections makes one. |
| The target is a sixth of the delay without load, from 30 to 50 ms. | Slow machines lengthen that delay, and add jitter. |
| After 1.5 s over its target, the window narrows below its floor. If the rate falls and the queue stays, that queue is a *residual*, and no longer counts. | Only an experiment tells a false queue from a real one. If it was real, light clients gain. |
| On round trips under 40 ms, a lane sends at most a full block at once. | The end of a stall freed whole shares in one millisecond. At first the rule held on any round trip, as in the runs below. On one of 70 ms it took a single busy lane's median from 263 to 316 ms, and failed a test. |

## Before and after

Each cell is one simulated run of `larkspur-sim measure`, with p50/p99 in ms. The two builds are a few commits apart. In both, `cost` was patched to count a scaled transaction as the ordinary ones that it stands for.
The last column is from before the hold for a high best rate, which changed nothing in the three cases that we played again.

| flags | before | after |
|---|---|---|
| `--scale 40` | 132/176 | 132/176 |
| `--down 1 --sick-leader --sick 30 --scale 40` | 276/737, 0.5% refused | 244/332, none |
| `--outage killed --rate 320 --scale 80 --signature-us 3 --mbit 1300 --sick 14 --slow-start-ms 150` | 304/774, 1.2% refused | 271/618, **0.6%** |
| `--flood 480 --scale 80 --signature-us 2 --mbit 2600 --slow-start-ms 150` | 180/409, 0.4% refused | 179/415, none |
| `--flood 3000 --flood-ms 100 --scale 40 --signature-us 3 --mbit 2000 --slow-start-ms 150` | 64% refused | **19%** refused, the last at 1,056 |
| `--down 1 --sick-leader --flood 560 --scale 40 --signature-us 5 --mbit 2000 --slow-start-ms 300`, for 4 s | 50,000 a second | **78,000**. Not traced. |
| Much the same with 16 members, one of them sick, and `--signature-us 3`. The first figure is from an earlier commit. | 47,000 a second | 333,000 |
| `--members 7 --down 1 --sick 6 --rate 10 --flood 400 --signature-us 7`, which can carry about 170,000 | 75,000 a second | **104,000** |
| The same with nobody sick and default checks: the light client | 211/452 | **229/561** |

The last row is the price. With one member flooded, the light client's median fell from about 280 to 240, and the rate from about 78,000 to 72,000.

## The options

`2401/options.patch` has most of them behind switches, and `2401/runs.txt` the runs. These are of 16 or 7 members, on commits of different hours, so compare only within a row.

| option | result |
|---|---|
| A fixed target of 120 ms | As good as anything while the load can be carried: 294/463 with a sick leader, against 476/1,197. But under overload the other client had 527, against 342. |
| Steer by the least queue of the last 400 ms | It hides jitter, but its lag makes a real overload oscillate, with queues of up to 400 ms. |
| Reopen after one quiet delay, not 2 s | It oscillates too: the window swung between 21,000 and 32,000. Two tests of light clients failed. |
| Hold for any queue at first | Four tests of light clients failed. |
| Hold for any queue on the links for a second | Best on cold connections. On full links of 200 Mbit/s a light client had 1,052/1,919, against 256/611. We merged it before we had run the tests of slow links, and one failed. Part of that was the rule for a half-empty window, as what waits on a link is not counted as in flight. |
| Hold only while the rate rises, and then narrow at once | One lumpy sample closes the window: 81,000 a second, against 341,000. Narrowing by a sixth gave 219,000, and by a twelfth 309,000, but 606/1,692 on the full links. We took an eighth, and did not repeat that last case. |
| A residual without the experiment | The floor keeps real queues standing too. They were taken for false, and grew from 150 to 280 ms. |
| The residual alone, in its first form | 78,000 to 94,000 a second with a sick member. With the relative target too, 167,000. The relative target at a quarter, with no residual, gave 161,000 but a p99 of 746 for light clients. **The forms that we kept are more cautious, and give 104,000.** |
| No shedding for 400 ms, whatever queues | The burst is whole, with its last at 972. But a committee that is too slow for it then confirms at 593/1,198 what it now refuses, and a test requires that refusal. |

The rules for a half-empty window, for holding and for shedding were timed only together.

**Wrong guesses.** We expected one filter on the readings to do it all. But any filter that hides a false queue also delays a real one, and light clients have only about 30 ms to spare.
We also took a flat queue, and later a rate below its best, for proof that a queue is false. The floor makes real queues flat, and the best rate is mostly noise.

## What stands in the way

On 31 machines, the first second of a sudden 300,000 confirmed 162,000. The logs show no queue then. The window simply starts at 49,000 transactions, which is 163 ms of that load, and cannot grow before the first certificates, about 400 ms later.
A wider start lets a sudden overload hold light clients up for over a second on slower machines. One queue for all clients cannot serve both, which is the case for a second lane.
