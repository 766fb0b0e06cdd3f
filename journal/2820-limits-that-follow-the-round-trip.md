# 2820. Blocks and the window follow the round trip

Pairs are p50/p99 in ms.

**The problem.** 100 members in seven regions confirmed 40,000 a second at 479/714 on separate machines, and 100,000 at 963/3,948, with a quarter of each machine idle.
Transactions waited 275 ms in admission, and 263 for their proposal. A quorum's round trip there is 170 to 325 ms.

**We first could not reproduce it.** With its usual machines the simulator gave 425/562 for those 100 members at 100,000, with no change at all. It failed once links had more jitter and started cold.
The window then took ordinary jitter for a queue, because its target of 30 to 50 ms and its floor of 250 ms were for one continent. It narrowed, the rate followed, and it narrowed again.

**The change.** A member's *distance* is a quorum's round trip divided by 80 ms, from 1 to 4. It multiplies the full block, and with it each lane's advance, and every time and amount of the window.
The deadline already grows with the round trip, so a full block takes the same part of it at any distance. Nothing changes on one continent.

A run of 100 members takes minutes, so these are of 28 members with the intervals of 100, one run each:

    larkspur-sim measure --members 28 --block-ms 66 --bundle-ms 33 --topology SEVEN_REGIONS --rate 100 --scale 20 ...

| further flags | before | after |
|---|---|---|
| `--signature-us 3`, with a distant leader | 517/637 | 494/635 |
| and `--jitter-ms 30 --mbit 1000 --slow-start-ms 400 --uneven` | 1,278/4,720, **67% refused** | 736/835, none |
| `--signature-us 10 --message-us 50 --jitter-ms 20 --mbit 1000 --slow-start-ms 200 --uneven` | 1,041/4,368, **60% refused** | 640/770, none |
| `--signature-us 8 --failures --regions 2,3 --ms 17000`: the worst 5 s | 536/892, longest gap 296 | 500/985, longest gap 506 |

The first row is what larger blocks and advances gain, as the window is slack there. We did not build the two halves apart.
The last row's longer gap is a cost that we did not trace. A larger advance probably leaves more to fetch when a region dies.

**On 100 machines**, at 100,000 a second, the build with this change and [deferred acknowledgements](2801-deferred-acknowledgements.md) gave 475/631, after a first 5 s of 561/1,786. The build before them gave 1,065/6,128 there, with refusals. The two changes were not timed apart.

**Not chosen.**

- *The newest round trip*, which the deadline uses. It grows with load, so an overloaded committee would widen its own window. The distance goes by the shortest trip to each peer.
- *Only a longer time in a full block*, such as half a round trip of the recent rate. It does nothing from a cold start, and would have made 55,000 a second count as a high load, which also thins out the checks.
