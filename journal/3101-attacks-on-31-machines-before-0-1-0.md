# 3101. Sixteen attacks on 31 machines, before 0.1.0

The threat model had this table until 0.3.0. It is the only run of many attacks on separate machines, but its build is so old that readers could take nothing from it about the present one.

These ran on 31 four-core machines on `continent`, at commit `8f54ede`: ten attackers, among them the first leaders, at 40,000 transactions a second for 90 s, one run each
(`larkspur host --attack NAME --seconds 90`). Clients did not know the attackers, and took early certificates. Nothing was refused, unknown or contradicted.
**That commit is older than 0.1.0.** It had no large blocks, heartbeats or striped posting, so the table shows which attacks cost most, and not what they cost today. Figures are in ms, and **bold** misses the latency promise over the whole run. The three gaps over a second came in runs that had two to four attackers leading in a row, for which the bound allows 2 s or more.

| attack | p50 | p99 | p99 of the worst 5 s | longest gap |
|---|---|---|---|---|
| [`ignore-clients`](3101/ignore-clients.json) | 150 | 258 | 528 | 89 |
| [`censor-lanes`](3101/censor-lanes.json) | 198 | 270 | 524 | 165 |
| [`withhold-bundles`](3101/withhold-bundles.json) | 196 | 287 | 496 | 178 |
| [`outrun-and-censor`](3101/outrun-and-censor.json) | 148 | 292 | 549 | 138 |
| [`slow-leader`](3101/slow-leader.json) | 168 | 303 | 334 | 133 |
| [`forged-transactions`](3101/forged-transactions.json) | 154 | 319 | 700 | 240 |
| [`trickle-certificates`](3101/trickle-certificates.json) | 155 | 411 | 660 | 286 |
| [`hidden-qc`](3101/hidden-qc.json) | 164 | 450 | 1,106 | 1,126 |
| [`flood-lane`](3101/flood-lane.json) | **331** | 519 | 786 | 614 |
| [`private-bundles,decoy-votes,instant-handover,false-complaints`](3101/halting.json) | 240 | 697 | 1,065 | 276 |
| [`halves,abstain,false-complaints`](3101/halves.json) | 284 | 776 | 1,606 | 201 |
| [`mute-leader`](3101/mute-leader.json) | 150 | 784 | 1,180 | 1,172 |
| [`stockpile,abstain,instant-handover`](3101/stockpile.json) | 233 | 855 | 2,326 | 267 |
| [`inflate-deadline`](3101/inflate-deadline.json) | 148 | 911 | 1,712 | 1,573 |
| [`flood-bundles`](3101/flood-bundles.json) | 233 | 946 | 2,425 | 180 |
| [`slow-leader,withhold-bundles,withhold-votes,false-complaints,flood-lane`](3101/mix.json) | **358** | **1,305** | 2,056 | 285 |

**Judged in every 5 s, as we judge crashes, 9 of the 16 missed the latency promise**: `flood-lane`, and the eight whose worst p99 is over a second. The two that missed it over the whole run
include `flood-lane`, whose valid transactions keep the committee busy. [An earlier run](183-measure-faults-overload-and-attacks.md#attacks) of the last row was worse. The other attacks have run only in the simulator and in small committees, as have [those on the rules for high loads](1140-attacks-on-the-rules-for-high-loads.md).
