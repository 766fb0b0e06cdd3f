# 071: Keep a backlog where it came in, and refuse only at the door

## The problem

The first refusals of an overload took 2.8 s (journal 035). A burst of 400,000 on top of peak load,
with the leader killed, had 11% and 14% refused. And ten times peak had never been run through the SDK.

Every figure here is one run on 32 cores that other work was using too. Members often got only a
quarter of them. So compare neighbouring rows, and trust large differences only.

## Why a burst was refused

Each member sent all its lane at once. For seconds, every member did little but read bundles, and
views failed. After one second with no certificate a member called itself `stalled`, and by R6 it
stayed so until it had certified all that was ordered by then: for another 4 s, in one log.

We first blamed that one second, and made it three. That was not enough. The cure is L6: while the
lanes hold more than two blocks, each keeps out only half a second of its own recent pace.

`--members 10 --rate 15000 --seconds 8 --burst 400000@3000`, the leader killed at 3,300 ms, and the
members confined to six cores, alternately:

| | refused | thousands confirmed in each of the burst's first six seconds | CPU a transaction, µs |
|---|---|---|---|
| stalled after 3 s | 76,220 | 3, 17, 0, 0, 1, 0 | 14.3 |
| **and L6** | 0 | 10, 39, 45, 31, 21, 100 | 11.1 |
| stalled after 3 s | 27,979 | 2, 4, 0, 0, 0, 54 | 14.5 |
| **and L6** | 0 | 5, 29, 41, 28, 47, 54 | 10.3 |

With 31 members and `--rate 40000`, all 720,000 were then confirmed once in three runs, with p99 at
6.2, 11.4 and 9.1 s. Two more ran on a machine so busy that the members could not carry the 40,000
alone, and had 11% and 4% refused.

A lane's pace has to grow before it may send more, which could cost a sudden heavy load a round trip.
At `--members 4 --topology continent --rate 120000` we saw none: the first second's p50 was 186 ms,
against 196 and 175 before. We have not measured it on separate machines.

## What three seconds cost

A review asked how old an answer of `not_found` could then be. The API promised 3 s. In the stories of
`crates/sim/tests/stalls.rs`, a member that got no certificates still called itself level 2,966 ms behind,
and a pause could have added a second. One that heard everything 5 s late was level 5,046 ms behind.
Its log kept growing, so no shorter wait would have caught it. Log time would, but only with right clocks.

So members now say how high they have signed, with the time that they tell each other every second
anyway. That bounds the lag at 2.5 s (R7), and the simulator checks it at every step of every run.

A second reading found that a lagging member still said `expired` of what it had already taken. It now
says `stalled` there too. We also asked whether the rule refuses too much. With seven simulated members,
round trips of 220 ms and two dead, no proof of being level grew older than 1,221 ms. Of the twenty lies,
one took it past 2.5 s, to 3,792 ms. Two members had shunned two liars who then led in a row, so they saw
no QC and really were 3 s behind. They caught up under the next honest leader.

## Why refusals were late

| cause | now |
|---|---|
| A line for the checker was cut after 2 s of waiting. | It is cut only on arrival, by the room in flight. Only a forger's is cut by age. |
| A stall turned away what was already in line. Without the cut by age, that took up to 20 s. | What came before the stall joins the lane. |
| The SDK tried for a second after the first refusal, and newer transactions could block older ones. | Half a second under overload, oldest first. |
| The SDK sent each member up to 131,072, though one of 31 holds 22,857. Four million queued on the way to busy members. | It sends none more than it can hold, and refuses the rest itself. |

We did not build a limit from the checker's measured pace. It would refuse bursts that fit the lane.

With four members on one core and four floods (`abuse::far_beyond_its_capacity`), the slowest refusal
now takes 0.8 s. A light client waits up to 3.5 s there.

The SDK also waits for members that say `stalled` while they go on confirming. Our first version
waited without a bound, and under ten times peak its refusals took 11 s. Now at most 120,000 wait so.

## Ten times peak, through the SDK

Two seconds of peak load, ten of ten times that, and eight of peak again:

```sh
awk 'BEGIN { for (s = 0; s < 20; s++) { n = s >= 2 && s < 12 ? 400000 : 40000
  for (i = 0; i < n; i++) printf "%d,%d,256,submit,\n", (s + i / n) * 1e6, rand() * (i % 2 ? 20 : 2e6) } }' > ten.csv
larkspur bench --members 31 --trace ten.csv --ahead-mib 4096 --round-seconds 3
```

The first three rows had a trace of the same shape from another generator. The pace is the mean of the
ten seconds. *Back* is from their end until a second's p99 is under 1 s. Nothing ended as unknown.

| members | code | confirmed a second | refusal p50, p99, ms | back, s | MiB |
|---|---|---|---|---|---|
| 31 | before | 35,000 | 4,882; 10,945 | over 8 | 738 |
| 31 | all but the SDK's smaller window | 87,000 | 537; 1,810 | 7 | 521 |
| 4 | the same | 270,000 | 533; 811 | 1 | 643 |
| 31 | the same, on a far busier machine | under 2,000 | 11,141; 19,268 | over 8 | 551 |
| 31 | **as kept**, on a busy machine | 73,000 | 619; 3,080 | over 8 | 510 |

The fourth row showed the SDK's window: 4,034,768 were in flight, which is 31 times 131,072, near enough.
We could not repeat its conditions, so the fifth does not prove that this was all. A later run, with the
machine almost to itself, confirmed 2,157,704 of the 4,400,000. Its refusals took 522 ms at p50, and 1,581 at p99.

## What is left

The lanes of 31 members hold 670,000, so that a burst fits. On one machine that is seven seconds of work.
Under overload, what is confirmed waits that long, and the backlog outlasts the overload by as much.
The allowance of journal 035 did not shorten it. We think that is because the SDK backs off, and so is
not refused in every second. The Python and TypeScript SDKs still try for a whole second.
