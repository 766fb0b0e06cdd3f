# Choosing and moving holders

## The problem

With 12 copies of 31, a lane's payloads go to 18 members. A prototype that took the next 18 by number, and never moved them, stalled when a region died. With random holders, losing eight members leaves some lane under 12 in 84% of cases, and the busiest member has a third more lanes than the mean.
The rules are in [the specification](../docs/spec/holders.md).

## Who holds

| option | |
|---|---|
| The next members by number | Equal loads, but a region that has consecutive numbers takes 8 of a lane's 18. |
| Each lane samples its peers by its own round trips | Spread over regions, but the loads are unequal, as no two members sort their peers alike. |
| Each member names its site, and all lanes take a stretch of one ring that interleaves the sites | **Chosen.** It has both, for one byte in a message. In the simulator all members found the four regions within a few seconds. A jittery first round trip splits a site in two, which does little harm. |

The first two were rejected by reasoning. With ten down, two spare holders were no better than none at a sudden 600,000 a second (255/741 against 266/673 ms, and the tail lasted twice as long), and four refused 8% of the load. So there are spares only as far as more than a quorum work.

## What went wrong on the way

All figures are single simulated runs.

| first version | what happened | now |
|---|---|---|
| A holder's queue was read from its acknowledgements alone. | Those of sequenced bundles are ignored. So a member that lagged by more than 100 ms showed no queue at all, and kept its 18 lanes until it stood aside. | A missed bundle counts as the time that it took to sequence. |
| It moved on one reading. | Short stalls moved a dozen holders a second, which wears the ring's order away. | A mean over 400 ms. |
| A bundle that was neither committed nor due after two deadlines made everyone hold its lane for a minute. | Nine of ten members that woke from a freeze did so, as they had yet to hear of the commits. | Holders are blamed only once a later block is committed without the bundle. |
| A leader proposed its own lane early, like any other. | With its uplink full, every block waited for its bundles: a median of 279 ms against 175. The rule that ends an advance counts requests, and with manifests there are none. | No advance while a lane's bundles are slow to become available: 195 ms. On 31 uneven machines with evenly spread clients, 196/955 became 201/882. |

The design sent a bundle whole to all once it was uncommitted after one deadline. Every failed view would then have sent each member about 40 MB more. A bundle that a quorum has reported can be reached by any leader, so it is left alone.

## Figures

`measure --copies 12 --rate 600 --scale 50 --signature-us 1 --mbit 2600 --uneven --clients-follow-links --slow-start-ms 60 --failures --ms 19000`: the leader dies, and then a region. Nothing was refused.

| rate | seed | the worst 5 s, p50/p99 | longest gap, ms |
|---|---|---|---|
| 600,000 | 0, 1, 2 | 217/397, 217/351, 219/393 | 151, 92, 206 |
| 700,000 | 0 | 232/552 | 290 |

With ten frozen at once, the leader among them, 600,000 had 288/707 and a gap of 406 ms. With clients spread evenly, the member with 1.1 Gbit/s cannot send its lane 17 times, and its clients make p99 about 900 ms with all up. Moving holders cannot help that; the SDK moves those clients.
