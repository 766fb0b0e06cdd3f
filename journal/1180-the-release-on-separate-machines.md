# 1180. The release on separate machines

## The questions

One machine of 32 cores is full with 31 members at 40,000 a second, so it cannot answer these. [870](870-the-pipeline-on-31-machines.md) had mostly one run of each case, on builds that were not final.

1. Does a quicker second request for batches keep the promise when ten members are killed 3 s after ten others return? Ten members on one machine never showed the miss.
2. Which targets for speed and capacity does the final code meet, in three runs each?
3. What do ten Byzantine members of 31 cost, and a flooding client, and repeats?
4. Is anything lost when every machine loses power, or when members restart with 29 million transactions unsettled?

The smallest clusters that answer them have a machine for each member, of four cores for 40,000 a second and eight for more, and machines for the load and the ledger.

## The first sitting

Four cores with IFMA, at 40,000 a second. It tried the new cases on `0f172138`, and [1130](1130-three-waits-of-a-member-that-rejoins.md)'s candidate for question 1. [The reports](1180) are whole. Pairs are p50/p99 in ms.

| run and build | whole run | worst 5 s |
|---|---|---|
| flood, 0f172138, the light client | **444**/778 | **490**/872 |
| mix, 0f172138 | **362**/933 | **383**/**1,262** |
| power, 0f172138 | 148/**2,818** | 171/**∞** |
| swap1, candidate | 182/311 | 194/465 |
| swap1, 0f172138 | 164/896 | 189/**1,155** |
| swap2, candidate | 181/**1,409** | **537**/**1,548** |
| swap2, 0f172138 | 233/**1,042** | 256/**1,245** |
| swap3, candidate | 197/484 | 224/668 |
| swap3, 0f172138 | 214/**1,578** | 228/**1,737** |

- The candidate kept the promise in two runs of three, and its parent in none. It failed a test of slow links, and is not in the release.
- `mix` is 30 s of five attacks at once. In `power`, all members and the ledger lost power for about a second: 15,467 transactions were refused, and every confirmation settled in place.
- With ten down, the flooded committee took ten seconds to rise from 82,000 a second to about 380,000.
- **40,000 repeats a second, drawn at random from the first 25 s, gave no report.** The clients had not finished 16 s after the last was due, while the member that we looked at was two thirds idle.
  [784](784-a-repeat-costs-one-small-read.md) predicts that: a verifier remembers 512 certificates, and each other one takes a millisecond. We did not profile it.
- Two more runs never began, as only the load machines had their traces. Every host needs the file.

## The second sitting

[The performance page](3141-the-results-before-0-3-0.md#the-committee) has its figures, for `7123762d`. These machines had no AVX-512, so they do not test the targets for capacity, which assume IFMA, and cannot be compared with 870's.
Their hosts took far less time than in 870. Three runs gave no report:

- The first at 250,000 a second, and the first power cut, began late, and their loads refused to start.
- 500,000 a second with no fault was not settled and checked within the 35 s that we allowed. A follower that archived was up to 22 s behind the log.

We did not run 100 members again, nor `world`, nor five minutes at 250,000 a second. Restarts, changes of committee, the flood, repeats, each attack and a million a second had one run each.

**The four-core committee's ledger machine was lost** during a second power cut, which had also begun late. We do not know why. So the final commit has no power cut on separate machines.
That machine's later event logs went with it. Reports with no `faults` are merged from the clients' tallies alone, and so do not show that each fault was played; no member's log has an exit.
`killed-2` has only the start of the ledger's log, and lists its rows as skipped for that reason. Under `flood-bundles`, one load machine of four had not finished checking in time.

## One machine, against earlier versions

`larkspur bench --members 31 --topology continent --round-seconds 2 --seconds 10 --rate R`, on 32 idle cores without IFMA. Each pair of rows ran alternately on one machine. At 40,000 a second the members queue for its cores.

| commit | 10,000 a second | 40,000 a second | µs a transaction at 40,000 |
|---|---|---|---|
| 4b196d07 | 175/246, 167/208, 169/213 | 9,314/∞, 9,314/∞, 8,057/∞ | 60.8 to 64.6 |
| 7123762d | 148/195, 148/203, 147/204 | 394/781, 381/603, 394/643 | 18.9 to 19.1 |
| df182bc1 | 196/275, 188/277, 198/382 | 419/1,431, 428/1,501, 486/1,203 | 18.8 to 19.4 |
| 7123762d | 164/220, 153/200, 149/205 | 407/620, 359/632, 339/544 | 18.8 to 18.9 |

For separate machines, the roofline that our targets came from is 101/137 with all up, and 144/181 with ten down from region 1.
