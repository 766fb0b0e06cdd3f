# 942. The slowest member is not running

**Problem.** With ten of 31 down, a voting round took 42 to 76 ms on separate machines, against the network's 30 to 35. We suspected pairings on the replica's task, and the tail of `fdatasync`.

**What we found.** A throw-away build timed each member's syncs, steps and votes, and a thread that only slept for 4 ms at a time. One run of 10 s on eight-core machines, at 40,000 a second, with ten down and blocks every 20 ms:

| | the best two members | the worst two |
|---|---|---|
| a sync of the log, p50/p99 in ms | 0.9/2.4, 0.9/2.7 | 4.8/32, 5.2/29 |
| from a proposal to the vote, p50/p90 | 1.8/3.4, 1.7/3.5 | 15/48, 13/47 |
| times that the sleeping thread woke over 3 ms late | 0, 2 | 406, 344 |

On the slow machines everything was late, even a thread with nothing to do. Their hosts took up to 60% of their CPU time, and three of them cast the last vote of half of all QCs.
Members fetched contents twice in the whole run. So no one part of a member is to blame, and the remedy is to give such a member less to do: [cheaper blocks, and no more of them](940-cheaper-blocks-but-no-more-of-them.md).

**With all up, they set the p99 although no quorum needs them.** From a proposal to its early certificate, most members had a p99 of 100 to 115 ms. The five slowest of regions 0 and 2 had 138 to 244.
Their own clients wait for them at every stage. The SDK chose members by their pings and by what they held, and hedges only at twice the usual wait.

**What we built.** The Rust SDK compares members' mean waits over each half second. One that is a tenth and 10 ms above the median counts as 10 ms farther for 10 s.
That also takes its clients, its bundles and its early certificates off a slow member that the quorum needs.

- Comparing with the fastest member would send everything to one. The median spares at least half in each period.
- The penalty is less than the distance between regions, and 500 transactions in flight outweigh it. So it does not cost capacity.
- A client that sends a member under 32 transactions a second does not judge it.

**Its gain is not shown.** On 31 machines with all up, one run gave 149/208 with it, and one gave 153/210 without. Their worst 5 s had a p99 of 211 and 225. That is within the noise.
