# 2761. Why slow machines got worse

## The question for separate machines

On machines that were short of CPU, the worst runs after the first changes were worse than those of `4e01fe61` ([2396](2396-where-the-time-goes-after-the-first-changes.md)). Is that a regression, and does it come from the checks' lower priority, or from checks on arrival?
One machine cannot say, as there the members take cores from each other. It takes the machines of 2396, and four builds in turn on the same keys.

## The answer

**It was a regression, and neither of those two caused it.** The likely cause is that checks were no longer always shared among threads.

These machines had no IFMA, and two to six of them had a third to a half of their cores stolen. Each run offers 250,000 a second while the leader and then a region fail. The new build is `acd3b565` with [2760](2760-bbr-only-where-packets-are-lost.md).
A pair is the worst median and the worst p99 of any 5 s, in ms. [Every run](2761/runs.txt) is kept.

| build | result | cores stolen at the 90th percentile |
|---|---|---|
| `4e01fe61` | 412/1,294 | 1.2 |
| | 492/1,728, with 416 refused | 1.4 |
| | 367/1,147 | 1.0 |
| New | **13% refused** | 3.3 |
| | No result, as the checker had too little time. Admission took 104 ms, where the release's took 6 to 17. | 2.4 |
| | 334/774 | 0.6 |
| New, with checks at the normal priority | **22% refused** | 3.1 |
| New, without checks on arrival | **13% refused** | 2.6 |
| | 453/1,630, with 2,109 refused | 1.5 |

The results still follow the steal, and the release never met the worst of it. So this table alone would not convict the new build. The members' logs do.
With every member up, the **median** member's queue of checks read 130 to 180 ms in the first new run, and 20 to 25 in the release's. Both used two cores for checks, and both had over two cores idle. The window read that as a queue, and narrowed.

The release always split a check into parts of 1,024. [2460](2460-a-thread-for-the-replica-and-one-pool.md) split it only among threads that were idle at that moment, to keep groups large. Without IFMA a group of 4,096 takes over 50 ms, which the window takes for a queue, and it saves only 6%.
The commit "member: always share a check of signatures among threads" undid that.

After it, on other machines without IFMA, four members at half speed gave 334/631 with nothing refused ([2763](2763-two-lanes-against-the-window-on-31-machines.md)). We did not run the builds with and without that commit on one set of machines, so the cause is inferred and not shown.
