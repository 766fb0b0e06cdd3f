# 2680. Catch up from ids, and stand aside

## The problem

On 31 machines at 500,000 transactions a second, members with stolen cores or slow links were 5 to 11 s behind. When a region died the quorum needed them, and nothing was confirmed for 4.2 s
([2396](2396-where-the-time-goes-after-the-first-changes.md)). The target is 750 ms. [2482](2482-keep-batches-with-bare-parts.md) had built the storage for batches of ids, which no member used.

## What each change gains

Two members' links carry three quarters of the load. Then so many others die that every quorum needs one of the two. Each row adds one change, and all figures are in ms.

**Ten processes** on 32 cores, three runs of each, made alternately. The fault file is `2000,cap_link,6 7,270` and `12000,kill,1 5,`.

    larkspur bench --members 10 --rate 120000 --seconds 15 --round-seconds 3 --topology continent --faults FILE --set tuning.bare_parts_from_mbit=100

| | the longest gap | the slow members' longest lag | refused, in thousands |
|---|---|---|---|
| Whole batches | 7,690, 8,194, 7,981 | 8,200, 8,199, 9,601 | 240, 195, 222 |
| Bare parts (R21) | 796, 1,504, 1,812 | 3,405, 3,200, 3,001 | 58, 52, 75 |
| Standing aside (R22), with bare parts on the control connection | **595, 590, 558** | **604, 601, 601** | 37, 81, 58 |

Every run missed the latency promise after the deaths, and must: the committee then goes at the pace of a link that is too slow for the load. Nothing was refused before them.

**Thirteen simulated members**, one run for each figure. The last columns are with light and bulk lanes in place of the window.

    larkspur-sim measure --members 13 --rate 120 --scale 40 --signature-us 1 --job-us 0 --kib-us 3 --mbit 1000 --slow 6,7 --slow-mbit 270 --failures --ms 11000 --bare-parts-from-mbit 100

| | gap | lag: median, most | two lanes: gap | lag |
|---|---|---|---|---|
| Whole batches | | | 2,554 | 848, 3,619 |
| Bare parts | 900 | 714, 3,368 | 754; 987 | 581, 3,630; 647, 3,434 |
| Standing aside | 511 | 132, 961 | 488; 365 | 135, 1,102; 102, 977 |
| The control connection | 534; 525; 486 | 108, 550; 123, 559; 118, 543 | 438; 339 | 140, 654; 130, 588 |
| All that, but returning as soon as it is level | 1,132 | 243, 782 | | |
| No slow links | 157 | 13, 46 | | |

At 400,000 a second, with links of 900 Mbit/s and the default setting, bare parts alone took the gap from 4,224 to 551. That was a lucky moment, as the lag still reached 3,255.

## Why ids were not enough

A slow member gave up its bundles only when it was 48 batches behind (R11). All of those were then queued ahead of the batches that it asked for. Once level, it took bundles again at once.
So it swung between 0.3 and 3.4 s behind, and the gap depended on when the region died. It also learned of certificates only every 200 ms.

Now it gives up after 10 batches, asks every 50 ms, and stays aside for up to 4 s if that keeps happening. We reused "not caught up" for that state, and added no new one. So its peers skip it as a leader and a checker, and its clients leave.
It returns when fewer than a quorum of the others work, or when QCs or certificates stop.

What is left of the gap is the slow link itself. The member must still take in the twelve or so blocks that are in flight, which is about 500 ms on that link. Only voting without payloads removes that.

**Byzantine members could make healthy ones stand aside** ([2741](2741-attacks-on-handovers-budgets-and-standing-aside.md)), as we first took any lag for slowness. They had only to fill their lanes, and keep those bundles from f members.
So certified blocks must now lack the bundles of more than f members. Under that attack, with 100,000 honest transactions a second, nothing is refused at 239/522, against 237/1,229 with whole batches.
With slow links the simulated gaps were then 578, 567 and 483, and the lag at most 634. The runs on processes were made before this change.
We did not choose to keep taking clients while aside: members that stand aside acknowledge nothing, so the attackers would still have decided which honest bundles become available.

## Decisions

| question | chosen | instead of |
|---|---|---|
| What the replica publishes | `HeldBatch`, which is a `Batch` or a `PartialBatch` | `PartialBatch` throughout, as 2482 proposed. That copies every id and clones every transaction of each derived batch, on the replica's thread. |
| What a high load is | The log's growth by log time, in bytes. The threshold is a setting. | The rate that lets blocks grow (E7). That is also by the member's clock, so a member with a link under 520 Mbit/s would never see it. |
| The size of a bare transaction | The mean of the latest whole ones. It also counts for E7. | Its block's load, which a member that is far behind lacks. |
| Filling from the pool | Only through the block, which is filled from the pool while the member follows consensus. | Searching the pool for each batch. A slow member should do less. |
| Bare parts that were not asked for | Ignored | Taking them. Byzantine peers could then thin out the copies under any load. |

**Tried, and dropped.** Fetching dead members' bundles before saying that it is back, so that the answers pass the withheld bundles: the gap was 549, 600 and 584. Returning only when two batches closer: 617, 603 and 537.

**A wrong guess.** We expected the loss of S9 to show as too few whole copies. It does not: the signers of a batch's first certificate have it whole, whether or not they voted. So the oracle also checks that no voter stores its block bare.

## Tests

With 31 simulated members, ten caught up from ids and twenty others then lost their disks, while nothing was posted. One whole copy was left. All had recovered and settled 10.5 s after the loss, so members do not go round the peers that have only ids for long.
Both planted bugs, dropping voted payloads and taking bare parts before the fresh block, break the oracle's promise of durability.

## What is left

- **It has not been timed on separate machines here.** A member whose bundles come 320 ms late under a high load now refuses its clients for a moment, where it used to delay them. On noisy machines that may happen too readily. `LAG_BATCHES` is the number to raise.
- **A load that enters through at most f members makes nobody stand aside**, so it gets only the second row of the first table.
- **No gain has been shown for a member that is short of CPU.** The simulator's sick members never fell behind. With four unoptimised processes on three cores at 10,000 a second, one ran for 5% of the time until another was killed.
  Its lag was 2.6 and 3.4 s with whole batches, and 2.6 and 2.2 s with bare parts. The gaps were 835 and 480, against 644 and 989. We did not find out why. At that rate the fixed cost of messages may be more than it had.
  Time `slow_cpu` under a high load next. If it still lags, see whether it reads proposals so late that it never notices (R22).
- **A restarted member still needs whole batches**, so one whose link is slower than the load stays away until the load falls.
- **Under 500 Mbit/s of log, a slow member falls behind as before**, unless its operator lowers the setting. Safety does not depend on the load, so bare parts could be allowed whenever whole batches do not gain on the log.
- Nothing fetches the missing payloads in the background, so a bare batch stays bare until it is pruned.
