# 3020. Send near leaders the payloads

## The problem

With 12 copies, latency binds before capacity ([2962](2962-fewer-copies-on-31-machines.md)), and a bundle waited 90 ms to be proposed. A leader holds 18 of the 31 lanes. It proposes a bundle of another lane only once 11 holders have acknowledged it (J4).
Holders are spread over the regions, so the eleventh is always in a distant one. That costs a distant lane almost nothing, as its manifest has the same way to go. A lane in the leader's own region pays a whole round trip of 45 to 60 ms.

## The options

Pairs are p50/p99 in ms, each from one simulated run of 31 members:

    larkspur-sim measure --copies 12 --signature-us 1 --mbit 2600 --uneven --clients-follow-links --ms 2000 ...

The first table has `--scale 70`, and seeds 0 and 1.

| who else gets the payloads | `--rate 600` | `--rate 520 --down 1` |
|---|---|---|
| Nobody | 189/247, 194/281 | 229/315, 242/394 |
| The leader and the next one, from lanes within half of a quorum's round trip | 181/254, 180/248 | 217/285, 231/370 |
| The same, and distant lanes appoint another holder in their place, to spare their links | 191/310, 201/294 | 226/343, 248/456 |
| The leader and the next one, from every lane | 179/224, 177/262 | 235/467, 221/350 |

We chose near lanes only (J6), which by reckoning adds about a third to what two members take in, where every lane would add over a half. Lanes stop when that member's queue grows.
Half of a quorum's round trip left out regions that are 25 ms apart, so the rule has three quarters. The second table has `--scale 50`, and seeds 1 to 3.

| | `--rate 600` | `--rate 550 --down 1` |
|---|---|---|
| Before | 189/253, 185/239, 187/246 | 258/416, 237/327, 236/365 |
| Within a half | 181/243, 179/231, 180/239 | 233/407, 221/316, 224/339 |
| **Within three quarters** | **179/238, 179/226, 179/225** | **229/373, 219/312, 223/331** |
| With that, no limit on a lane's advance (L8) | 178/240, 177/221, 177/222 | 225/346, 221/314, 222/326 |
| With that, acknowledgements after 2 ms at most | 176/242, 177/220, 179/221 | 228/359, 219/302, 223/345 |
| With that, 20 holders in place of 18 | 178/267, 176/223, 176/222 | the same, with no member to spare |

The last three gain 3 ms at most, and each has a price, so we kept none. Default networks never reach the new code.

## What it costs elsewhere

| `--scale 50`, and | before | after |
|---|---|---|
| `--rate 600 --signature-us 2 --ms 18000 --failures`, the worst 5 s in seeds 1 to 3 | 220/425, 218/398, 221/534 | 213/360, 212/362, **226**/384 |
| `--rate 750 --ms 3000` | 197/386 | 192/355 |
| `--rate 600 --ms 4000 --term-ms 500`, where each new leader is sent backlogs | 190/258 | 183/**263** |
| `--rate 600 --ms 3000 --sick-leader` | 189/308 | 179/286 |
| `--rate 300 --ms 3000 --row 0 --attack never-whole` | 186/879 | 182/852 |
| The same with `acknowledge-to-owners` | 201/922 | 179/482 |
| The same with `unclaimed-lanes`, which deposed two leaders in both | 237/477 | **241/717** |

The rule gives attackers no new move: a lane could always send a leader its payloads.

## On 31 machines

These had no IFMA, and carried 240,000 a second. The build with the rule also had a change to leaders, and the cores stolen differed from run to run, so this does not time the rule alone.

| two runs each, in ms | without | with |
|---|---|---|
| From a bundle to its proposal, at the median member | 86, 97 | 78, 71 |
| The median of the first 5 s | 234, 224 | 209, 198 |
| The median with a region down | 448, 455 | 358, 240 |

The last run had the fewest cores stolen by far. [3021](3021-what-is-left-of-the-median.md) has what else we tried, and what stands in the way.
