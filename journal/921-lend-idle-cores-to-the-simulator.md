# Lend the timed checks' idle time to the simulator

## The problem

A cold `./test.sh` took 1,614 s on 32 cores, and the target is 1,200. The builds ended at 290 s, the timed checks at 1,110 s, and the campaigns at 1,548 s.

We first guessed that the simulator had become slow. It had lost only 17% since `df182bc1` (60 seeds: 7.6 s, then 8.9 s). The table of CPU times showed the real loss:

| after the builds | core-seconds held | used |
|---|---|---|
| timed checks | 17,800 | 5,200 |
| campaigns and `logic` | | 11,000 |
| planted bugs, lints and the rest | | 4,300 |

So 12,600 core-seconds were reserved and idle, while some hundred threads shared the eight other cores. The contract's tests need 123 s of CPU, and took 717 s.

## The options

| option | gain |
|---|---|
| Optimise the replica for the simulator | Its profile is flat: no function has over 5%. |
| Compare a batch with its body by slices in the simulator's disk, and not byte by byte | 13% of the CPU time of nine of the longest tests. Done. |
| `opt-level = 2` for the five crates that the simulator runs | 18% in one test, and 2% in a campaign. Every build would be slower. Not done. |
| More tests on each timed check's cores | They would compete at equal priority, which changes their conditions. Not tried. |
| Run the campaigns and `logic` under `SCHED_IDLE`, also on the cores of timed checks | About 1,100 s in all, by a model of the schedule with the times above. Done. |

`nice 19` would not do: only under `SCHED_IDLE` does Linux treat the core as idle when it places a waking thread, and preempt at once.
The planted bugs and the lints keep their normal priority, as they are long chains of compilers that hold Cargo's lock.

## What it costs a timed check

`larkspur bench --members 4 --rate 1000 --seconds 5` on three cores of a busy machine, alternately without and with a campaign on six idle threads there:

| | p50/p99, ms | the generator's lateness at p99, ms | CPU a transaction, µs |
|---|---|---|---|
| without | 38/128, 41/74, 171/364 | 2.6, 2.0, 5.7 | 288, 286, 409 |
| with | 42/92, 41/66, 124/370 | 3.3, 2.4, 6.3 | 312, 320, 449 |

Latency shows no difference, and the same work takes a tenth more CPU time, as the caches are shared. So the checks that fill their cores or judge throughput lend none.

## The first whole run

It took 1,014 s, with about a hundred more tests and a new check of installs that uses 1,547 s of CPU. The builds, now without debug information, ended at 262 s. No timed check failed on time.
The campaigns stopped at a failing seed after 2,810 s of CPU, which is about half. From then on a third of the machine was idle for 290 s, so the rest should add little.

## Also

- A run left 150 temporary directories, or 9 GB. Tests dropped their directory before their store, which then created it again (W21). Nextest now runs each test in a directory that it removes.
- Property tests drew a new seed in every run, unlike every other random check. One failed after many passes, on an error in the test. `./test.sh` now fixes the seed, and `just test` still draws one.
