# 2881. Vote from ids when there is no slack

## The problem

Ten of 31 members were down for 10 s, and ten others died 3 s after those had returned. At 40,000 a second, the worst 5 s had p50/p99 725/2,458 ms ([2764](2764-where-the-time-goes-with-bare-parts.md)). The target is a p99 of 1,000.

With links of 2.6 Gbit/s the simulator showed no such stall: 181/416. With 1 Gbit/s it did. Each member that returns fetches 150 MB of whole batches, and some were not done when the quorum came to need them all.
That this was also the cause on the machines is inferred, as that run kept no trace.

## Is it safe to vote sooner?

A restarted member took whole batches because it may have lost payloads that it had voted with. A small model of one bundle, with empty and old disks in turn, was explored exhaustively with a quorum of copies.

| a member that takes bare parts after a start counts toward f | members, Byzantine | result |
|---|---|---|
| until it may sign | 4, 0 | The payload is lost. |
| until it has fetched what it owes | 4, 0; 4, 1; 7, 2 | It holds, in 11,478, 1,555 and 111,656 states. |

The second is what fewer copies already need (R23), and what the runbook asks: wait for `/readyz`. A member that is known to have lost its disk still takes whole batches, so the promise about 2f lost disks rests on nothing new.

## When to do it

It has a price. The member is ready later, and never gets the payloads that settle first. So it should be rare. Each cell has the worst 5 s's p99 in ms, for four seeds.

    larkspur-sim measure --swap 10000 --ms 18500 --slow-start-ms 100 --mbit 1000 --uneven
    larkspur-sim measure --swap 10000 --ms 18500 --slow-start-ms 100 --mbit 2600 --slow 3 --slow-mbit 300

| it takes bare parts | uneven links of 1 Gbit/s | one link of 300 Mbit/s |
|---|---|---|
| Never (with `--ms 19000`) | 1,340 to 1,701 | 3,001 to 4,181 |
| Once the others lack a quorum | 837 to 1,420 | 1,214, 1,241, 3,539, 3,813 |
| If the others are only a quorum, after a second of catching up | 402 to 849 | 449, 1,356, 3,480, 3,810 |
| If they are only a quorum, at once | 404 to 443 | 425, 448, 2,757, 3,057 |
| The same, with over 31 MB to fetch (R24) | 404 to 458 | 420, 447, 2,763, 3,663 |
| Never, with `--scale 4` | 1,400 to 1,842 | 3,571 to 3,894 |
| **R24, with `--scale 4`** | **379 to 418** | **353, 424, 451, 2,360** |

Waiting loses because requests for whole batches cannot be taken back, and fill a slow link for a second. The limit of 31 MB keeps the rule away from a small network's ordinary restarts, where the others are always just a quorum.
A simulated transaction stands for several, so by default the simulator's member underrates its backlog until its first batch has come. With `--scale 4` it does not.

## What is left

- **One seed in four still misses with the slow link.** In the one such run that we traced, the member had joined, and then spent 1.5 s fetching the bundles of the blocks in flight.
- None of this has been timed on real machines.
- **Distant members of a large committee catch up slowly**, which is a known issue. A model in which each idle connection takes eight round trips for its first batch gives 8 batches a second, as machines did. We first guessed that requests
  timed out, but waiting for ten round trips changed nothing in that model. The window grows by only two batches in each such wait, and a peer that has never been asked always looks cheapest.
