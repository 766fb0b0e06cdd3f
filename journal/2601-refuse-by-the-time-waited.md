# 2601. Refuse by the time waited, in place of shedding

**The problem.** While work queued for over 15 ms, a member emptied every long queue in admission once more than its part of 110,000 transactions waited. But work queues in any burst, and at the start of any peak.
On 31 machines the window thus refused 13,000 of a burst of 300,000 that it could carry, while [two lanes](2600-two-lanes-in-place-of-the-window.md) took it whole.

**The change.** Admission refuses what has waited for a second while the lane was moving. Its clock stops while the lane gives no credit, so a stall is still waited out. Shedding is deleted, with its limit and its reading of the queues.

Each cell is one run of `larkspur-sim measure --members 10 --scale 1`, with the flood's p50/p99 in ms. The light client's figures stayed within 4 ms.

| flags | shedding | a second's wait |
|---|---|---|
| `--rate 2 --flood 400 --signature-us 2 --mbit 2600 --slow-start-ms 150 --ms 1500` | 503/741, **11.5% refused** | 533/738, none |
| `--rate 20 --flood 3000 --flood-ms 100 --signature-us 4 --mbit 2000 --slow-start-ms 60 --ms 1500` | 520/844, **45% refused** | 674/923, none |
| `--rate 2 --flood 500 --signature-us 12 --mbit 2000 --slow-start-ms 60 --ms 2000`, three times the capacity | 505/690, 61% refused | **1,059/1,391**, 58% |

The last row is the price: in the first seconds of a real overload, the overloading client's own transactions wait longer. One test required the median of a burst's confirmed part to stay under 300 ms, which shedding met by refusing the rest. It now requires that most of the burst is confirmed, within 1.5 s.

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
