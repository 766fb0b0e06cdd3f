# A second thread for links, and what limits throughput

## The problem

At 250,000 a second, 31 four-core machines ran at about 160/220 ms, except for the first two or three
seconds of the load, whose p99 was 1.2 to 1.7 s. That broke P3 in the first window.

## How we found it

We blamed BBR first (journal 006). CUBIC did not help, and neither did eight cores.

Sampling each thread's CPU four times a second showed the cause. One thread ran the protocol, TLS and the
hashing of every transaction, and was about 75% busy in the steady state. In the first second the member
grows from 100 to 320 MiB, and half of that thread's time went to the kernel, which was handing it new
huge pages. With a quarter to spare, it took two seconds to work off the backlog.

## The options

First 5 s of a 10 s run, four-core machines, one run each:

| link threads | p50/p99 | CPU a transaction at 40,000 a second |
|---|---|---|
| 1 | 354/1,245 ms | 10.0 µs |
| 2 | 167/635 ms | 10.6 µs |
| 3 | 169/700 ms | |

We chose two.

## Touching memory first

The same slow start showed with 31 members on one machine at 40,000 a second, but not in runs that followed
each other closely, so our first comparison found nothing. After 25 s of rest it came back: we suppose that
the virtual machine's host takes free pages away. A member now touches 192 MiB as it starts, and keeps what
it frees. `larkspur bench --seconds 5 --round-seconds 1 --set warm_memory_mib=N`, alternately, each after 25 s:

| | p50/p99, ms | refused |
|---|---|---|
| 0 | 97/959, 1,106/2,327, 2,589/infinite | 0, 0, 5,980 |
| 192 | 55/84, 60/91, 57/89 | 0 |

It may also be why the first run on a new machine refused transactions in journal 062; we have not gone back
to see. At 250,000 a second on separate machines it made no clear difference (178/428, 185/1,359 and 184/788,
against 233/1,107, 194/908 and 188/859), as a member needs twice that much there.

## The knee on eight cores

One run each, of 10 or 12 s, with blocks every 20 ms. "Steady" is the last 5 s.

| offered | link threads | blocks of | steady p50/p99 | refused |
|---|---|---|---|---|
| 250,000 | 4 | 2 MiB | 150/198 ms | 0 |
| 350,000 | 1 | 2 MiB | 165/219 ms | 0 |
| 400,000 | 4 | 2 MiB | 811/1,532 ms | 0 |
| 500,000 | 4 | 2 MiB | 1,737 ms/infinite | 2% |
| 700,000 | 4 | 2 MiB | 2,654 ms/infinite | 25% |
| 500,000 | 4 | 5 MiB | 201/332 ms | 0 |
| 700,000 | 4 | 5 MiB | 1,335 ms/infinite | 3% |

The first limit is not the CPU. A leader may be 8 blocks past its newest QC and 24 past its newest
certificate. At 2 MiB a block and this topology's delays, either allows about 450,000 a second. With
"Try blocks of 5 MiB, to find what limits 500,000 a second", the knee moved to between 500,000 and 700,000.

We kept 2 MiB. It carries about ten times the peak, and the size of a block sets how much a liar can make a member
hold, which we had tested only at 2 MiB.

## What stands between that and 1,000,000

At 700,000 with 5 MiB blocks, a member used 1.8 of its 8 cores. `perf` gave 22% to SHA-256, over 20% to
Ed25519, 7% to the index of ids and 5% to copying. What we can see ahead, in order:

1. **The protocol's own steps are one task.** They took 56% of a core, about 0.85 µs a transaction, for
   the duplicate check and the tree. That reaches a whole core at about 1,200,000, and the wait suffers well
   before. Deriving batches would have to move to other threads.
2. **One disk and one sync at a time.** 300 MB/s made a sync take 9 ms, and there are three in each wait.
3. **The network.** A million a second is 3 Gbit/s each way for every member. These machines' tunnels
   took another whole core at 700,000.
