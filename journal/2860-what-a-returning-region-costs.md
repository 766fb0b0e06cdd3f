# 2860. What a returning region costs the others

## The problem

When eight restarted members caught up at 240,000 a second, the median rose by 20 to 80 ms, and that decided every run ([2764](2764-where-the-time-goes-with-bare-parts.md)). We blamed the whole batches that they fetch, and meant to pace those.

## What it was

We took the causes apart in the simulator, which can remove the limit on links, and charges no CPU for serving. Each figure is the median in ms of one second, in one run.

    larkspur-sim measure --scale 40 --rate 240 --signature-us 3 --job-us 0 --failures --ms 19000 --each-second [--mbit 2600 --uneven]

| | the region is down | it catches up | it is back |
|---|---|---|---|
| Unlimited links | 160 | 179 | 148 |
| Uneven links of 2.6 Gbit/s | 172 | 189 | 162 |
| The same two with `--signature-us 5 --seed 1` | 163, and 182 | 181, and 207 | 149, and 171 |
| Unlimited links, and region 2 fails instead (`--scale 80`) | 180 | **154** | 151 |

1. **A restart changes the leader** (R12), and the new leader's place alone moved the median by between −26 and +19 ms. All runs on machines had the same keys, and so the same leaders.
2. **Queues on the servers' uplinks added 0 to 8 ms.**
3. **Members said that they worked too soon.** They did so once they were within 48 batches, while they still asked their peers to withhold bundles. Every lane then counted on checkers that had nothing to check, and clients came back to members whose logs were up to 1.5 s behind.

A run on 31 machines, with 12 copies at 600,000 a second, showed two more:

4. A restarted member said that it was behind before it had any link, and next 750 ms later. Meanwhile it was sent 125,000 whole transactions that it had no use for.
5. It began to fetch the batches that it owed (R23) just as it got its duties back. It then took in 310 to 400 MB/s, where the others took 180. With rounds of 2 s, those batches were settled moments later.

## Decisions

| change | gain alone |
|---|---|
| A member says that it works, and takes clients, only once it has every block up to its highest QC again (R11) | In six simulated runs of 13 members, the p99 of the second of the return went from 231, 269, 232, 422, 270 and 341 to 218, 276, 217, 214, 214 and 215. The median hardly moved. |
| It says that it is behind over each new link | Not timed alone |
| It waits 5 s before it fetches what it owes, and fetches two batches at a time | Not timed alone. It is ready 5 s later if its batches are not settled by then. |

We first ended the wait as soon as bundles could come again. One run then had a p99 of 358, as the member still lacked the batches between its log and the first new bundle.

**That wait is now only for networks with fewer copies.** In default networks it broke the liveness bound by 30 to 50 ms, in seeds 4000000322, 5500000217 and 5500000271. Taking clients at once, and only staying listed as down, still failed the second.
The figures above, and the runs with 21 copies in [2962](2962-fewer-copies-on-31-machines.md), had the wait.

**Pacing whole batches was not built.** The median falls by 20 to 35 ms once the region is back, and pacing would put that off to save at most 8.
The simulator charges nothing for serving, so we reckoned that cost: about 0.3 cores at each server, of which fetching at 1.5 times the log's rate would save a third.
