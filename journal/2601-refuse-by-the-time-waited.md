# 2601. Shed only what has waited for a second

**The problem.** While work queued for over 15 ms, a member emptied every long queue in admission once more than its part of 110,000 transactions waited. But work queues in any burst, and at the start of any peak.
On 31 machines the window thus refused 13,000 of a burst of 300,000 that it could carry, while [two lanes](2600-two-lanes-in-place-of-the-window.md) took it whole.

**The change.** A queue is shed only once its oldest transaction has waited for a second.

**What failed.** We first deleted shedding, and refused what had waited for a second while the lane was moving ("admission: refuse what has waited for a second, in place of shedding").
The backlog of a long stall then filled slow links just when members had to catch up. In the case of `a_member_recovers_within_the_bound_under_a_load_of_a_third_of_a_slow_link`, 7 seeds of 50 missed the liveness bound.
None did before, and none does now. We had merged it before that test had run. The two lanes had the same rule, and we did not play that case with them.

Each cell is one run of `larkspur-sim measure --members 10 --scale 1`, with the flood's p50/p99 in ms. The light client's median stayed within 10 ms.
The last column also has fewer spare checks, which raised the last row's capacity by a third.

| flags | shedding at once | no shedding | **after a second** |
|---|---|---|---|
| `--rate 2 --flood 400 --signature-us 2 --mbit 2600 --slow-start-ms 150 --ms 1500` | 503/741, 11.5% refused | 533/738, none | 536/744, none |
| `--rate 20 --flood 3000 --flood-ms 100 --signature-us 4 --mbit 2000 --slow-start-ms 60 --ms 1500` | 520/844, 45% refused | 674/923, none | 675/925, none |
| `--rate 2 --flood 500 --signature-us 12 --mbit 2000 --slow-start-ms 60 --ms 2000`, far over the capacity | 505/690, 61% refused | 1,059/1,391, 58% | 787/1,281, 50% |

The last row is the price: in the first seconds of a real overload, the overloading client's own transactions wait longer.
One test required the median of a burst's confirmed part to stay under 300 ms, which shedding met by refusing the rest. It now requires the whole burst within a second, and its median is 536.

## A faster slow start gains little

On machines the window stays at its first size for about 700 ms of a peak. We tried four changes to its slow start, behind switches that were not committed. The columns are the flood's median in the first two rows above, in the first with `--slow-start-ms 60`, and the light client's p50/p99 in the last.

| the window | cold peak | burst | warmer peak | light client in overload |
|---|---|---|---|---|
| as it is | 533 | 674 | 206 | 334/487 |
| grows by what is sequenced, and not certified | 494 | 662 | 204 | 330/487 |
| grows despite a queue under its target | 533 | | | |
| grows from 110,000 a second, and not 160,000 | 520 | | 207 | |
| grows by twice as much | 513 | | | |
| all four, and from what is in flight | 481 | 577 | 171 | 368/552 |

The p99 of a peak fell by at most 27 ms, because cold connections decide it there: the light client's longest wait was 653 ms in every variant. So we left the slow start alone.
Whoever continues should first give the simulator the machines' own cold start, in which blocks overtake bundles and members fetch them.
