# Time the restructured code against version 0.1

## The question

Since `9d58cb7` the core was split, and the pacemaker, the flow control, the links and the storage of the safety state were replaced. Is the main job slower?

## What we measured

31 members, `continent`, 40,000 a second, the two commits alternately. Pairs are p50/p99 in ms. The new commit's reports from separate machines are
[in one folder](133/fc2e0a4), and the others are [here](133).

| | `9d58cb7` | `fc2e0a4` |
|---|---|---|
| four-core machines, all up, 20 s | 160/209, 159/198, 159/206 | 159/199, 157/200, 155/190 |
| the same, CPU for each transaction | 14.7 to 14.9 µs | 16.8 to 17.0 µs |
| the same, ten down | 205/412 (one run) | 219/320, 207/252, 206/303 |
| one machine, 32 cores, 8 s | 165/257, 156/194, 166/209 | 161/194, 158/192, 164/203 |
| the same, confined to 18 cores | 192/253, 181/269, 176/222 | **227/443, 241/383, 237/415** |

The last two rows are `taskset -c 0-17 larkspur bench --topology continent --seconds 8 --round-seconds 2`, and the same with `0-31`. Each commit runs under its own harness.

So latency is unchanged while there is CPU to spare, CPU has risen by 14%, and a machine that is short of CPU is clearly slower.

A slower 32-core machine showed the same at `77a5db8`: 276/409 against 217/296 and 212/276, and with ten down 194/231 against 187/226 and 184/227. The host starved the
other three runs of that series, two of the new commit and one of the old. They had medians of 0.7 to 2.9 s, and the worst, of the new commit, refused 19% of its load.
We kept only the summaries of those runs.

With ten members frozen, the worst 5 s had a p99 of 758 to 836 ms. Version 0.1 once gave 422, in another sitting. We have not compared them side by side.

## Where it goes

A block now takes eight `fdatasync` calls where it took three, which is about 0.9 µs for each transaction (journal 085). The second connection to each peer adds about
0.5 µs (journal 125). We have not accounted for the rest.

On one machine the harness's delay proxy adds to that. It has twice the connections to serve, and its threads fall behind when cores are scarce. Two runs each, on 18 cores:

| | p50/p99 |
|---|---|
| as it was | 242/352, 280/451 |
| the proxy's threads at a higher priority (`9d58cb7` likewise: 172/215, 172/222) | 189/265, 208/305 |
| twice the proxy threads | 200/266, 219/316 |
| bundles under 64 KiB on the control connection | 264/394, 226/309 |

We kept the extra proxy threads. That changes the measuring equipment and not the member, and the three later runs above show less gain than these two did.

## What we guessed wrong

We expected that sending small bundles with the votes would win the loss back, as it cuts the number of writes by about a tenth. It made no clear difference, so we did not commit it.
