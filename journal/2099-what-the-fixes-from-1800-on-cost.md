# 2099. What the fixes from 1800 on cost

We ran 0.2.0 and `4a2c48c8` alternately, three times each, on one idle machine of 32 cores without AVX-512 IFMA. Each ran `larkspur bench --topology continent`, with `--dir` on a tmpfs. Pairs are p50/p99 in ms.

| load | 0.2.0 | with the fixes |
|---|---|---|
| `--members 10 --rate 40000 --seconds 15` | 147/200, 145/198, 145/192 | 150/200, 145/192, 140/191 |
| its CPU for each transaction, in µs | 23.7, 23.5, 22.5 | 22.8, 22.7, 22.2 |
| the same for 10 s, with `--burst 300000@3000` | 477/2,361, 457/2,284, 438/2,175 | p50 of 349, 417, 359 |
| refused, of its 700,000 | none | 53,668, 26,662, 39,451 |
| 31 members at 10,000 a second, with ten killed 3 s after ten others return: the worst p99 of 5 s from that return on | 393, 277, 252 | 299, 234, 356 |

Without faults, the two are level.

**The burst still misses the promised median on real processes**, and now has refusals too, which `bench` counts as never confirmed. So this run gives no p99 of what was accepted.

The last row shows nothing about the fixes for rejoining: 0.2.0 does not miss the promise at that load, and this machine cannot carry 31 members at 40,000 a second.
