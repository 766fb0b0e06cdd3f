# 3140. Release 0.3.0 on 31 machines

## The questions for separate machines

One machine cannot carry these rates, and it has neither the links nor the disks of 31.

1. Which rate keeps the promise through a dead leader and a dead region on the final code, with 12 copies and by default? Which does `4e01fe61` hold on the same machines?
2. Do stockpiles still depose honest leaders on fast links? The simulator did not show what [the last runs](2962-fewer-copies-on-31-machines.md) did.
3. What do the other rows of the page of results come to, on one commit: failures at 40,000 a second, attacks, a burst, packet loss, and a follower at the peak?
4. Do the promises hold through a power cut of all machines, a leader that dies with 300,000 in flight, and 29 million unsettled?

## The answer

**These machines could not answer the first question.** Their hosts took one to two of the median member's eight cores, and five of some members', and that changed from minute to minute.
The same build and rate gave 240/404 and 379/688 within three minutes. Only that one run of the final code held, at 250,000 a second with the default copies. With 12 copies none did, though 450,000 came as near as 342/762.
`4e01fe61` held 200,000 in one run of three, and refused a tenth in another. So the best figure is still that of [2962](2962-fewer-copies-on-31-machines.md), of an older build, and "twice the last release" is not shown.

[The page of results](../docs/performance.md) has the final code's runs, [the audit](../docs/promises.md) answers the fourth question, and [every run](3140/runs.txt) is kept. Packet loss was not run.

| set | machines | why we took it, and gave it back |
|---|---|---|
| F | No IFMA | To try [3000](3000-stockpiles-wait-until-they-are-fetched.md) and [3020](3020-send-near-leaders-the-payloads.md) before they were final |
| A | IFMA, 7 µs a transaction | For the final code. We gave it back once even 40,000 a second missed with ten frozen. |
| B | The same kind | In the hope of quieter hosts. They were as busy. |

- **Was the miss with ten frozen a regression?** No. In the next quieter minutes of set A, 0.2.0 gave 251/643 and 276/618, and the final code between them 248/573.
- **Seven runs have no whole report.** On set B the ledger's host took five of its cores, and we had cut the time for checking too short: two runs at 320,000, one at 220,000, and both of `4e01fe61` at 160,000. On set A, `21f48316` at 450,000 ran out of time too, and we stopped its run with stockpiles too soon.
- **One more is void**: `4e01fe61` at 240,000 began while we were still measuring the links.
- **The ledger's feed is faster** ([3041](3041-the-ledger-at-the-peak.md)). At 450,000 the checker was at most 4.9 s behind, and 17.4 s with `21f48316`. That is one run each.
- **Without IFMA, an overload no longer lowers the rate.** Offered 600,000, set F confirmed 366,000 to 448,000 in each second from the third on, where 2962's fell below 300,000.
- **Blocks every 20 ms lost** to 32 ms in both pairs on set F.

### Stockpiles are not cured

| set | before 3000 | with it |
|---|---|---|
| F, with other attackers in each run, and some clients' reports missing | 338/1,098 | 836/6,422 |
| B, with the same attackers | 381/2,425, in 7 views | 463/4,063, in 4 views |

Both pairs were worse with the change, and in both its run had busier hosts. On set F, attackers that only abstained gave 500/930, with no stockpile at all.
We kept the change, as fewer leaders fell, the phases that it touches were no slower (commit 36 to 22 ms, proposal 75 to 73, QC 112 to 109), and the simulator favours it. That is a judgement, and not a measured gain.

## Where the time goes

Each cell is the median member, the 90th percentile and the last, on set A. Phases are members' means in ms.

| | 250,000, with 21 copies, which held | 450,000, with 12 |
|---|---|---|
| The limit | 360,000, by the third slowest survivor's link of 1.1 Gbit/s | 836,000, if no host took any core |
| A request | 211/349 | 296/681 |
| Admission | 4, 7, 18 | 11, 13, 14 |
| Bundling | 10, 10, 10 | 10, 10, 11 |
| Proposal | 66, 90, 94 | 100, 112, 116 |
| QC, which with 12 copies waits for claims | 50, 59, 65 | 105, 119, 129 |
| Derivation | 12, 14, 17 | 4, 6, 13 |
| Certificate | 43, 50, 50 | 49, 59, 62 |
| The log's longest lag, in s | 0.1, 0.2, 0.8 | 0.1, 0.2, 1.3 |
| Cores that computed | 2.3, 2.7, 3.1 | 3.3, 3.9, 4.2 |
| The kernel and tunnels, mostly sending | 1.2, 1.3, 1.5 | 1.1, 1.2, 1.3 |
| Taken by the host | 0.6, 2.7, 4.1 | 0.9, 2.1, 3.5 |
| Idle, at the median member | 3.8 | 2.3 |
| Its disk was busy | 27% | 22% |

## What stands in the way

1. **Hosts that take cores.** With a region down, 21 of 23 survivors are in every quorum. The median member lost 0.6 cores in the run that held at 250,000, and 1.4 in the one that missed.
2. **Claims cost a message delay**: the QC took 105 ms with 12 copies, and 50 by default. [No timer shortens it](3021-what-is-left-of-the-median.md). A QC that carries its holders' claims would, but that changes a rule of safety.
3. **Checks are the largest use of CPU**, 1.3 of 3.3 cores at 450,000, and survivors do a third more of them. The rest of the profile is flat. Only a cheaper signature helps, such as one for a sender's whole burst.
4. **With ten down and slow survivors, flow control admits too little**: about 60,000 a second of 600,000, while the median member had 3.7 idle cores. The simulator does not show that.
