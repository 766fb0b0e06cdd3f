# 2764. Where the time goes, with bare parts and deputies

## The question for separate machines

Which rate now keeps the promise through the failures, beside `4e01fe61` on the same machines and keys? And do bare parts, standing aside, fewer checkers and deputies hold on uneven machines, where none of them has run?

## The answer

**The number that matters has risen a little at most.** At 240,000 a second the new build held in two runs of three, and `4e01fe61` in none. At 300,000 both were saturated once the region was down.
In the runs at 240,000, the worst median was always in the last 5 s, while the region caught up.

No machine had IFMA, so these figures cannot be compared with those of [2396](2396-where-the-time-goes-after-the-first-changes.md). The new build is `b782e66a`, and every member keeps every payload.
Pairs are p50/p99 in ms, and **bold** misses the promise. [Every run](2764/runs.txt) is kept. In all that have a result, every confirmation settled at its position, and no outcome was unknown.

| 240,000 a second, nothing refused | 0 to 5 s | the leader dies | 10 to 15 s | the region is down | it returns |
|---|---|---|---|---|---|
| `4e01fe61` | 249/692 | 222/332 | 236/410 | 270/364 | **301/446** |
| | 247/672 | 236/367 | 253/528 | **328/469** | **342/483** |
| | 272/770 | 243/354 | 247/479 | 291/397 | **371/561** |
| New, with one spare checker | 230/709 | 218/401 | 234/483 | 283/404 | **322/446** |
| | 222/532 | 216/377 | 250/496 | **311/465** | **317/457** |
| | 223/504 | 213/389 | 246/465 | 266/389 | **346/496** |
| New, with two | 216/618 | 223/399 | 226/375 | 266/383 | 287/426 |
| | 221/651 | 200/362 | 206/406 | 250/383 | 281/412 |
| | 218/717 | 194/373 | 213/401 | 293/438 | **371/522** |
| The same, and four members at half speed | 261/909 | 236/377 | 257/594 | **379/573** | **463/655** |

**So the default is two spares again.** One spare ([2642](2642-fewer-checks-under-a-high-load.md)) saved 3% of the checks' CPU, and added 15 ms to the stage `derivation`. We chose after two runs with two spares, and the third then missed: two machines had over half of their cores stolen in it.
The last row is worse than the window's 334/631 at 250,000 in [2763](2763-two-lanes-against-the-window-on-31-machines.md), before bare parts. Those were other machines, with a third of the steal, so a regression is neither shown nor ruled out. The release has no such run, as its harness cannot slow a member.

| other loads, one run each | the worst 5 s |
|---|---|
| 300,000 through the failures | The release refused 2.4%. The new build has no result, as the checker had too little time, and its admission took twice as long as the release's. |
| All up, at 40,000 | 142/200 |
| Ten frozen with the leader, at 40,000 | 201/500 |
| Ten die 3 s after ten return, at 40,000 | **725/2,458**, after two seconds in which almost nothing was confirmed |

## The phases, and what the machines did

Each cell is the median member, the 90th percentile and the last, in the first run of each build at 240,000. Phases are members' means in ms.

| | `4e01fe61` | new, with two spares |
|---|---|---|
| A request | 250/550 | 242/484 |
| Admission | 8, 12, 19 | 10, 18, 31 |
| Bundling | 10, 11, 12 | 10, 10, 10 |
| Proposal | 74, 99, 109 | 73, 98, 123 |
| QC | 54, 59, 63 | 58, 65, 71 |
| Derivation, which waits for checks | 56, 60, 63 | 31, 36, 51 |
| Certificate | 44, 50, 52 | 50, 54, 58 |
| The log's longest lag, in s | 0.1, 0.1, 0.4 | 0.1, 0.2, 0.5 |
| Cores that computed | 3.8, 4.0, 4.0 | 4.1, 4.3, 4.3 |
| The kernel and tunnels, mostly sending | 1.2, 1.3, 1.4 | 1.2, 1.3, 1.4 |
| Stolen | 0.3, 0.6, 0.8 | 0.3, 1.2, 2.8 |
| Idle, at the median member | 2.6 | 2.3 |
| Its disk was busy | 16% | 16% |

**The limit.** The median machine was busy on 2.5 cores at 40,000 a second, and on 5.2 at 240,000. At that slope eight cores are full at about 450,000, and sooner with a region down. We did not measure the links.
The network alone takes about 100 ms of the median.

## What stands in the way

1. **The machines were busy, and half of a member's CPU is checks.** Over three threads were waiting for a core on average, though two cores were idle, as the work comes in bursts. Fewer copies will not help such machines, since f+1 members must still check each signature.
   Only a cheaper signature will, such as one for a sender's whole burst.
2. **A region that returns costs the others 20 to 80 ms.** Eight members fetch whole batches at once, from members that are near their limit, and serve no clients meanwhile. That decided each run here, so pace it next ([2662](2662-verify-sums-of-shares-on-the-pool.md)).
3. **The last were those with the most cores stolen**, as before. In the runs at 240,000 none was over 1.9 s behind, and the longest gap was 197 ms. But the release was no further behind on these machines, so bare parts have shown their gain only on capped links ([2680](2680-catch-up-from-ids-and-stand-aside.md)).
