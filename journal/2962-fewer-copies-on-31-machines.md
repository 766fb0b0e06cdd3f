# 2962. Fewer copies on 31 machines

## The question for separate machines

Which rate keeps the promise through a dead leader and a dead region with 12 copies, and with the default, beside `4e01fe61`? Where does the time go at 600,000 a second?
The simulator holds that rate, but it charges nothing for the kernel, posting or the readers of the log, and one machine cannot carry it.

## The answer

**With 12 copies, 550,000 a second held in three runs of three on fast machines, where `4e01fe61` missed 300,000.** At 600,000 only the first 5 s missed. With the default copies, 400,000 held in two runs of three.
**On slower machines the same build held 360,000 in two runs of three**, where `4e01fe61` missed 240,000.

We had five sets of machines, and they differed more than the builds. We gave each back after its runs, and took the last in the hope of one like the first. Members had eight cores, and all runs had the same order of leaders.
Pairs are p50/p99 in ms, **bold** misses the promise, and a refusal counts as ∞. [Every run](2962/runs.txt) is kept. In all that have a report, every confirmation settled at its position, and no outcome was unknown.

### `dfa142fd` on fast machines (set E: IFMA, 5 µs of CPU a transaction)

| offered a second | build, and copies | 0 to 5 s | the leader dies | 10 to 15 s | the region is down | it returns |
|---|---|---|---|---|---|---|
| 600,000 | New, 12 | **336**/934 | 272/541 | 274/668 | 268/465 | 268/422 |
| 550,000 | New, 12 | 234/352 | 243/557 | 242/532 | 278/412 | 262/610 |
| | | 246/518 | 254/485 | 248/442 | 281/395 | 246/614 |
| | | 236/700 | 242/514 | 227/631 | 264/399 | 264/395 |
| 400,000 | New, 21 | 186/309 | 203/354 | 189/406 | 260/393 | 251/397 |
| | | 214/362 | 215/446 | 231/942 | **315**/692 | 227/406 |
| | | 205/606 | 211/524 | 208/348 | 226/287 | 213/276 |
| 400,000 | `4e01fe61` | 299/**1,704** | **344**/946 | 218/**∞** | **332/1,458** | 274/479 |
| 300,000 | `4e01fe61` | 218/758 | 197/326 | 211/438 | 297/453 | **348**/598 |

A second run at 600,000 has no report, as its checker fell 20 s behind the ledger. We did not find the rate that `4e01fe61` holds here.

### The same build on slower machines (set D: IFMA, 7 µs, and a tenth of them lost 3 cores or more to their hosts)

| offered a second | build, and copies | 0 to 5 s | the leader dies | 10 to 15 s | the region is down | it returns |
|---|---|---|---|---|---|---|
| 500,000 | New, 12 | **303**/610 | 270/545 | 276/500 | **453**/709 | **364**/782 |
| 400,000 | New, 12 | 239/532 | 236/459 | 255/414 | 293/387 | **342**/557 |
| 360,000 | New, 12 | 241/758 | 228/463 | 242/516 | 268/477 | 248/475 |
| | | 250/811 | 245/461 | 236/369 | 283/410 | 250/573 |
| | | 253/569 | 260/453 | **305**/827 | **307**/672 | 270/442 |
| 300,000 | New, 12 | 230/424 | 231/553 | 217/391 | 249/344 | 222/387 |
| 400,000 | New, 21 | 246/565 | 240/438 | 253/**1,044** | **991/∞** | **1,958/∞** |
| 300,000 | New, 21 | 229/688 | 216/354 | 228/381 | 287/434 | **334**/498 |
| 300,000 | `4e01fe61` | 295/913 | 227/401 | 252/**∞** | **1,004/∞** | **1,524/∞** |
| 240,000 | `4e01fe61` | **324/1,008** | **332**/537 | 252/537 | **393**/733 | **330**/537 |
| | | **393**/905 | **303**/520 | 299/**1,589** | 297/**1,327** | **397**/631 |

| at 40,000 on those machines, with 21 copies, one run each | the worst 5 s |
|---|---|
| Ten die 3 s after ten return | 266/655. It was 725/2,458 on [other machines](2764-where-the-time-goes-with-bare-parts.md). |
| Ten Byzantine: `late-proposals`, with terms of 4 s | 176/819 |
| Ten Byzantine: `flood-lane` | 276/438 |
| Ten Byzantine: `stockpile`, `abstain`, `instant-handover` | **1,106/2,769**, and it grew worse. No older build ran beside it. |

### Earlier builds, and what they taught

| set and build | run | result | what followed |
|---|---|---|---|
| A (fast), `2729dd4e` | 600,000, 12 copies | All settled, but **385/1,638** at first, and **393**/754 at the return | [Verdicts left the vote's path](2840-vote-on-claims.md), and [returning members take duties later](2860-what-a-returning-region-costs.md). |
| | 400,000, with 12 and with 21 copies | Both missed only by the first 5 s's p99: **1,090** and **1,221** | We worked on the cold start. |
| | 600,000, 21 copies | **375/1,040** with all up, and refusals with the region down | |
| B (no IFMA), `a68d6e88` | 600,000, 12 copies | The rate *fell*, from 410,000 to under 300,000 | A late verdict had stopped checks on arrival. The fix has not run on such machines. |
| | 280,000, 12 copies | **404**/518 with the region down, and **717/1,204** at its return. An archiving follower stayed within 1.3 s. | |
| | 40,000, with blocks every 24 ms in place of 32 | 4 ms less, for 0.2 cores | Not kept |
| | 40,000, with ML-DSA | 147/218, against 139/198 | |
| C (IFMA, 6.3 µs), `a68d6e88` | 600,000, 12 copies, with a larger window and warm memory | **430/1,491** at first, so neither helped. Three other runs have no report, as we gave the checker too little time. | The cause was [TCP's receive windows](2864-a-cold-start-waited-for-receive-windows.md). |

The changes between these builds were not timed alone on machines. The packets here have up to 60,000 bytes, and with 1,500 the wide receive window gains nothing, so a real network's cold start may be slower.

## Where the time goes

Each cell is the median member, the 90th percentile and the last, on set E. Phases are members' means in ms.

| | 400,000, with 21 copies | 550,000, with 12 | 600,000, with 12 |
|---|---|---|---|
| A request | 217/387 | 251/534 | 274/682 |
| Admission | 5, 7, 13 | 7, 11, 14 | 12, 16, 19 |
| Bundling | 10, 10, 10 | 9, 10, 10 | 9, 10, 10 |
| Proposal | 88, 94, 137 | 90, 104, 111 | 98, 116, 117 |
| QC, which with 12 copies waits for claims | 44, 81, 95 | 96, 108, 111 | 108, 114, 124 |
| Derivation, which waits for checks | 7, 8, 36 | 1, 4, 8 | 2, 5, 10 |
| Certificate | 59, 61, 66 | 43, 58, 59 | 50, 51, 53 |
| The log's longest lag, in s | 0.1, 0.2, 1.1 | 0.1, 0.2, 0.5 | 0.1, 0.1, 0.2 |
| Cores that computed | 2.4, 2.7, 3.0 | 2.8, 3.3, 3.7 | 3.2, 3.7, 4.1 |
| The kernel and tunnels, mostly sending | 1.3, 1.5, 1.5 | 1.1, 1.3, 1.4 | 1.1, 1.4, 1.6 |
| Stolen | 0.8, 2.6, 4.6 | 1.0, 2.5, 3.6 | 1.1, 2.0, 2.8 |
| Idle, at the median member | 3.2 | 2.9 | 2.5 |
| Its disk was busy | 27% | 23% | 22% |
| It took in, MB/s | 158 | 144 | 149 |

**The limit** for 12 copies with a region down was reckoned at 836,000, for machines like those of sets C and D. We did not measure these sets' links, so set E's limit is unknown, and higher.
At 600,000 its median member used 4.3 of the 6.9 cores that it got. The network alone takes about 140 ms of the median with 12 copies, and 100 with 21.

## What stands in the way

1. **Latency binds before capacity.** A quarter or more of each machine was idle at every rate that missed with 12 copies and IFMA, yet about three threads waited for a core, as work comes in bursts. Claims cost a message delay, about 42 ms, which leaves 50 to 70 ms for every failure.
   Putting the holders inside the QC would win that delay back.
2. **With a region down, survivors check a third more**, and slower machines then queue. Only a cheaper signature helps that, or machines without IFMA.
3. **The ledger is one machine.** It used 3.5 to 4 cores and wrote up to 500 MB/s. When its host took two cores, it took in a tenth less than the log grew, and the checker that reads it was up to 11 s behind at 550,000.
4. **The last were those with the most cores stolen**, as before. With 12 copies on set E none was over 0.5 s behind in the runs of this table, and the longest gap in any was 308 ms.
