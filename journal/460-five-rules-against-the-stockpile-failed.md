# 460. Five rules against the stockpile failed

The review of liveness found that Byzantine lanes can make much due at once (`stockpile`), or give large bundles to only half of the members (`halves`).
After [239](239-a-stockpile-held-up-the-oldest-block.md) and [342](342-old-bundles-were-proposed-optimistically.md) we built five more rules as prototypes, and attacked them in the simulator.
We kept none. Each that helps against `stockpile` loses to a slightly better attacker, and none helps against `halves`.

## The rules

A lane's *recent load* is what it had certified in about the last 400 ms (L6). Its *quota* is 256 KiB plus that.

1. **A light first block.** The first block after a TC names at most an n-th of a full bundle from each lane.
2. **Slow start.** A lane's share (L6) is at most its quota. Today it can exceed the recent load by a full block.
3. **Only the quota is due.** Members report, and leaders propose, at most a lane's quota beyond the commit.
4. **Leaders pace scarce bundles.** Of the bundles that some working member has not acknowledged, a leader has at most the lane's quota uncommitted. What is due does not change.
5. **Leaders pace what they lack.** The same, only for bundles that the leader has not acknowledged.

## A better attacker

The *primed* stockpile first earns a quota. In each cycle of 3 s it sends k bundles of 240 kB to all honest members every 50 ms, for 1.5 s, with at most 4k unacknowledged. For the next 150 ms it sends four times as many,
to f+1 honest members other than the leader. Then the attackers acknowledge and report those. It is not in the catalogue, as a new attack changes the campaigns' seeds.

## Results

The scenarios are those of the known issues in `testing/sim/tests/progress/load.rs`, played to the end without the liveness oracle. Those with four members have seeds 0 to 3, and the rest have seed 0.
A wait is a light client's longest, in ms. The bound is 1,450. An empty cell was not run.

| rule | deposed at 1 Gbit/s | wait at 300 Mbit/s | the same, primed, k = 4 | wait with four members | the same, k = 4 | the same, k = 10 | deposed under `halves` with load |
|---|---|---|---|---|---|---|---|
| none | 3 | 1,569 | 1,961 | 1,390 | 2,031 | 2,868 | 5 |
| 1 | 3 | 1,464 | | 1,490 | | | 6 |
| 2 | 0 | 1,276 | 1,498 | 1,021 | 1,841 | | 5 |
| 3 | 0 | 1,481 | 1,099 | 776 | 1,873 | | 5 |
| 4 | 5 | 1,009 | 1,459 | 1,035 | 1,367 | 3,188 | 6 |
| 5 | | 1,214 | | | | 2,348 | |

**The first row is worse than we had published.** The README said up to 1.7 s at 300 Mbit/s, and now has these figures.

## Why each failed

1. It gains nothing. We think that the longest waits begin before the TC, in an honest view that fails just before a faulty one.
2. Under the primed attacker honest leaders are deposed again. The rule also fails three ordinary tests in `overload.rs`: a cold jump in load waits 758 ms at the median, where 220 are allowed, and two runs refuse transactions.
3. Under the primed attacker honest leaders are deposed again. By argument, a Byzantine leader could also hold an honest lane to its quota in each deadline, against Theorem 2.
4. It excuses no leader, and keeps the bound in the runs of both stalls. But it deposes more leaders, and priming defeats it. It also slows honest lanes when attackers merely withhold
   their acknowledgements. A burst of 6 MB to four members then took 316 ms at the median, not 174. One of 16 MB to thirteen, with mute leaders, cost an honest leader its view, which it does not without the rule.
5. It left honest lanes alone, but priming defeats it. By argument, so does giving the leader a copy.

**So a rule that passes these known issues' tests has not yet fixed them.** Try the primed attacker first. A fixed quota would limit an honest lane's throughput whenever attackers withhold acknowledgements, and an attacker can earn any quota that grows.
We would next try a wider window for fetching what holds up a commit (L7): with four members the links are unlimited, and a member still gets only about one bundle from each honest holder in a round trip.

## Rejected on paper

- **Pace bundles that became available long after their first acknowledgements.** An attacker can send a lane without its first bundle, and then that one. Holders acknowledge all of it at once, and none looks late (L4).
- **Do not complain while the due bundle is in a block that f+1 have voted for.** A leader that equivocates could keep f+1 honest members from complaining. A time limit on the excuse would add that time to each faulty leader's cost.
- **Propose a large round that some lack only after the one before has committed** ([333](333-large-rounds-two-ideas-rejected.md)). Rounds that came together are due together (L9), so an honest leader could owe eight commits, one after another, within one deadline.
