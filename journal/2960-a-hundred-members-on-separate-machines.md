# 2960. A hundred members on separate machines

## The question for separate machines

Where does a member's CPU go with 100 members world-wide, before lazy acknowledgements and larger blocks, and what do those gain? One machine cannot run 100 members at these rates, and the simulator's cost of a message is a guess.

## The answer

**A hundred members now confirm 100,000 a second, and refuse nothing, also while two regions fail.** They keep the targets of 500/1,000 and 750/1,500 once the load is 5 s old, and miss both in those first 5 s.

Members had four cores with IFMA, in seven regions with round trips of up to 325 ms. Every member keeps every payload. Each row is one run, and pairs are p50/p99 in ms.
The first two rows are of one set of machines ([the runs](2960/before.txt)), and the others of a second ([the runs](2960/after.txt)). All have the same keys.

| build | offered a second | the first 5 s | the worst 5 s after that | refused |
|---|---|---|---|---|
| `0f2b6832` | 40,000 | 475/1,352 | 496/639 | 0 |
| `0f2b6832` | 100,000 | 909/4,014 | 1,090/4,293 | 0 |
| `0f2b6832` | 100,000 | 786/3,129 | 1,384/∞ | 4% |
| `93166dd1` | 100,000 | 561/1,786 | 475/631 | 0 |
| `93166dd1` | 100,000, while the leader and then 28 members fail and return | 510/1,933 | 651/995 | 0 |

The new build has [limits that follow the round trip](2820-limits-that-follow-the-round-trip.md) and [deferred acknowledgements](2801-deferred-acknowledgements.md), which we did not time apart.
It lacks [the wide receive window](2864-a-cold-start-waited-for-receive-windows.md), which cured the first 5 s with 31 members.

## Where the time goes

The limit is 240 to 390 ms: three message delays, and the trip to the leader. Each cell is the median member, the 90th percentile and the last, at 100,000 a second on the second set.

| | `0f2b6832` | `93166dd1` |
|---|---|---|
| Admission, ms | 282, 397, 612 | 3, 19, 853 |
| Bundling | 23, 25, 33 | 18, 20, 26 |
| Proposal | 241, 347, 398 | 190, 313, 364 |
| QC | 130, 183, 261 | 130, 175, 226 |
| Derivation, which waits for checks | 123, 145, 252 | 23, 34, 138 |
| Certificate | 122, 130, 139 | 117, 136, 145 |
| Cores that computed | 1.6, 1.7, 1.8 | 1.4, 1.6, 1.7 |
| The kernel and tunnels | 1.3, 1.4, 1.6 | 1.3, 1.4, 1.5 |
| Idle, at the median member | 0.8 | 1.0 |
| Taken in, MB/s, for 38 of payload | 52 | 42 |

We had guessed that the fixed cost of messages was the limit. The members mostly waited instead, for a window that was sized for one continent. [Their profile is flat](2863-what-a-message-costs.md).

## What is left

**Members that return catch up too slowly.** Twelve of the 28 were not ready 24 s after their restart, though the load had ended after 8. One that we traced took 4 to 15 batches a second. That is a known issue.
