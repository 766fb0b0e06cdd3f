# 3000. Stockpiles wait until they are fetched

## The problem

On 31 machines at 40,000 a second, ten members with `stockpile,abstain,instant-handover` deposed about a dozen honest leaders in 15 s, and the worst 5 s had a p50/p99 of 1,106/2,769 ms ([2962](2962-fewer-copies-on-31-machines.md)).
The simulator deposed nobody on links of 2.6 Gbit/s, whether or not they were uneven.

## What it was

The members' logs showed hardly any QC for 400 ms after a release, and then 15 at once, while the members fetched 100 MB/s. So one early block lacked a bundle, and bundles for later ones came first.
The simulator shows the same once the slowest link that every quorum needs is as slow as those members really fetched (`--mbit 1200 --uneven`), or once connections start slowly. Its trace gave three causes:

1. **The leader proposed a turn of every stockpile at once**, which is 5 MB that ten voters lacked, and another at each commit. Honest bundles were behind those in the chain. They are due at their own members without reports, so the deadline ran from the first stall.
2. **Requests went to holders that were known to be silent.** Honest holders' windows are full while a stockpile is fetched, and silent ones have room again after each deadline. So those were asked for the most urgent bundles.
3. **Members waited 100 ms before they fetched**, in case the bundles were on their way.

We had suspected the budgets that grow with the load, the wider window, and the cost of checks. None of them needed a change.

## Options

    larkspur-sim measure --attack stockpile,abstain,instant-handover --from-view 8 --ms 4000 --uneven LINKS

Each cell is one run: p50/p99 in ms, and the honest leaders that were deposed. A bundle was *stockpiled* if its quorum came over 200 ms after its first f+1 acknowledgements.

| change | `--mbit 1200` | `--mbit 2600 --slow-start-ms 150` |
|---|---|---|
| None | 412/814, 6 | 256/711, 5 (in 13 s) |
| A: a stockpiled bundle that is scarce waits for f+1 reports | 331/797, 7 | |
| B: it waits until less than a turn is uncommitted before it | 351/796, 4 | |
| C: first requests go only to the f+1 fastest holders | 358/843, 3 | |
| A and B | 327/756, 7 | |
| A and C | 357/705, 2 | 256/510, 3 |
| B and C | 302/476, 1 | 247/696, 2 |
| A, B and C | 279/414, 0 | 248/672, 3 |
| Those and D: a stockpiled bundle is fetched at once | | 236/390, 0 |
| Those, and overtaken requests are repeated first | | 236/379, 0 |
| **A, B and D, and C only against holders that took over half of a deadline** | **289/422, 1** | **236/382, 0** |

No change is enough alone. A and B together say that a leader proposes such a bundle only when it may be due, so the liveness bound stays as it is. A later deadline for scarce bundles would have loosened it, as attackers can make honest ones look scarce.
We chose the weaker form of C because it does nothing unless a holder is very slow. Its one deposed leader fell at the first release, when nobody knew the silent holders yet.

With 16 members on 300 Mbit/s, which was the known issue, 294/713 and 4 deposed became 228/332 and none. They now withstand 200 Mbit/s, and not 150.
31 members still lose leaders with `--mbit 1100 --uneven --seed 2` (316/872, 2 in 7 s), where the load and the stockpiles take two thirds of the slowest link.
Attackers that first raise their budgets (`pumped-at-leaders`, 31 members, 1 Gbit/s) depose nobody before or after, and their longest gap fell from 256 to 68 ms.

## What it costs elsewhere

With 12 copies at 560,000 a second through the failures, the first version changed the worst p99 from 913 to 965 ms, and a variant to 1,248: honest bundles wait as long for a quorum when their holders die.
That may be chance, but `manifest-stockpile` gained nothing. So A, B and D do not apply while a member takes manifests, and that run is now the same as before, figure for figure.
So were 320,000 a second with the default copies through the failures, and eight cold starts. In overloads on cold links the runs differ, in both directions.

An attacker can avoid A, B and D by releasing its bundles within 200 ms. That is the attack `halves`, which has its own known issue.

## On machines, which showed neither a gain nor harm

These machines had no IFMA, and each run drew other attackers. The new build was the first version.

| build and attack | each 5 s | views that failed | most cores stolen from an honest member |
|---|---|---|---|
| Old, the stockpile | 338/1,004, 272/926, 299/1,098 | 1 | 2.3 |
| New, the stockpile | 561/6,292, 594/6,422, 836/3,850 | 11 | 5.0 |
| New, only `abstain,instant-handover` | 362/631, 428/717, 500/930 | 4 | 4.7 |

While ten abstain, every quorum needs every honest machine. In the last two runs, two of those had mean deadlines of 620 to 1,230 ms because of their own slow syncs, and views failed without any stockpile.

The tail of 6 s was not at the honest members. Each of those had a mean latency of 570 to 750 ms, and their lanes were empty while three of the eight load generators still waited.
The attacker also drops its clients' transactions, and the SDK lets a member hold one for four times the wait of the slowest honest member. In the router's model, a slow committee's p99 of 1,017 ms became 3,175 with ten such members. That is now a known issue.
