# 3021. What is left of the median

We looked for CPU time and waits that could go without a change to a rule of safety. [One wait went](3020-send-near-leaders-the-payloads.md). This entry has what did not. Pairs are p50/p99 in ms.

## Blocks and bundles more often: not kept

A transaction waits half of `bundle_ms` for its bundle, and half of `block_ms` for its block. We tried 10 and 20 ms in place of 16 and 32.

| with 12 copies | 16 and 32 | 10 and 20 |
|---|---|---|
| Simulated as in 3020, with `--rate 600 --scale 80 --ms 2500`, one run | 193/261 | 178/230 |
| 31 machines without IFMA at 240,000 a second, the worst median of any 5 s, in two alternating pairs | 385, 240 | 471, 285 |
| The cores that a member's replica, links and other work took in the second pair, apart from checks | 1.24 | 1.48 |

The simulator's gain was a wrong guess for those machines, which had no CPU to spare. It may hold on faster ones, where we could not try it.

## A member's profile has no second copy or hash to remove

We sampled seven members with four copies at 50,000 a second, on five cores with IFMA: `larkspur bench --members 7 --copies 4 --set tuning.bare_parts_from_mbit=20`, under `perf record`. The cores were full, so only the shares mean anything.

| | share of the members' CPU |
|---|---|
| The threads that check clients' signatures, mostly inside the library | 30% |
| SHA-256, which hashes each payload once as a member decodes it | 6% |
| Copying memory | 4% |
| The largest function of our own, which derives a batch | 1% |
| **The kernel clearing new pages** | **14% in one run, and 2% in the next** |

The changes that we saw, such as one checksum fewer for each frame of the log, would each gain under 1%. That is less than we can measure, so we made none.
On 31 machines at 600,000 a second, a job waited 0.3 ms for a thread, and a check 1.2 ms, so we left the threads' priorities too.

## The first seconds

We take the 14% to be memory that the virtual machine had never touched. We could not control that, so it is an inference. It fits [2962](2962-fewer-copies-on-31-machines.md): the run that missed at 600,000 was the first on its machines.
Its first three seconds had medians of 524, 464 and 337, and the fifth had 241. A member grows to 1.8 GiB under that load, and `warm_memory_mib` is 192.

| the same bench at 40,000 a second for 4 s, alternately | three runs |
|---|---|
| `warm_memory_mib = 192`, where members grew to about 390 MiB | 133/268, 227/964, 107/731 |
| `warm_memory_mib = 640` | 107/283, 140/447, 95/272 |

Those runs are noisy, but warm memory had the lower median in each pair. So it is worth setting to what a member uses at its peak. The default stays, as it is also paid by every member of a committee on one laptop.

## What still stands in the way

1. **Claims cost a message delay that no timer shortens.** On fast machines the QC took 96 to 108 ms with 12 copies, and 44 to 70 by default. Sending acknowledgements sooner, more holders and an unlimited advance each gained 3 ms at most in the simulator (3020).
   Only a QC that carries its holders' claims would win that back, and that changes V11.
2. **Without IFMA, signatures set the rate.** At 240,000 a second, checks took 2.2 of a member's 4 cores, about 19 µs each. The median was 190 to 250 ms with all members up, and with a region down 240 in one run and 358 to 455 in three.
   Each survivor then checks a third more. A verdict needs 11 checks, and a transaction had about 12, so there is little left to drop.
3. **With a region down, 21 of the 23 survivors set the pace.** The three runs that missed had 2.2 to 4.2 cores stolen at the 90th percentile, and the one that held had 0.8.
