# 3100. The check of 0.3.0

[The page of promises](../docs/promises.md) was two releases old, and had 148 rows, of which 36 were marked broken for one bug that had been fixed. A tester who had written none of the product made the list again from the requirements and the documents, and checked it on `f3dd693d`. Later commits change only tests and documents.

## The list

Rows that one check judges are now one row, under the first of their numbers. The page's history has the long list. D132 to D137 are new: fewer copies, keys and schemes, re-anchoring, remote signers, `reconcile` and restarts.
Promises that no run from outside reaches have a table of their own, so that a reader need not find them among the results.

## On 31 machines

The question: do the promises hold at full size, through a real power cut of every machine, a leader's death with 300,000 in flight, and 29 million unsettled, with 21 copies and with 12? One machine cannot carry that load.
[The page](../docs/promises.md#on-31-machines) has the results, and [the sums of the reports](3100/31-machines.txt) every count. Members had eight virtual cores, of which their hosts took 1.5 to 2 at the median, and up to 5 of one ledger's. Eight machines ran 8 or 16 recorders, rounds were 2 s, and the runs with 12 copies took bare parts from 10 Mbit/s on. The recorder has a new flag for bursts.

**All 67.2 million confirmations settled at their positions.** These checks failed:

| run | failure | cause |
|---|---|---|
| Both at 40,000 | `p3_fast`, 12 and 11 of 32 | The 10 s in which ten members died and returned had p50s of 437 to 566 ms. The bursts' windows, and one more, missed the p99. The stolen cores are a likely cause, which we did not show. |
| 12 copies, at 40,000 | `settles_in_time`, 55 of 9,843 | All were certified within 0.2 s, just after the second burst and its leader's death. Not traced. |
| Both at 200,000 | `p3_fast` | That is five times the promised load. The p50s of 5 s were 0.2 to 5.3 s. |
| 12 copies, at 200,000 | `settles_in_time`, 2,018 of 5,342 | The ledger had been down for 24 s. It was level 34 s after its return, and at first took only 15 to 20 of the large partial batches a second. |
| The same | `faults_played` | The power cut came 14 s late, so members started again after the time that the schedule gave them. All 31 did start again. |
| 21 copies, at 200,000 | `p4_true_refusal`, `p6_no_crash`, `p6_returns`, `keeps_confirming` | **We sized this run wrongly.** From a rehearsal with four members we expected 210 bytes of disk for each transaction, and it took about 270. We had also lowered `min_free_disk_mib` to 128. The disks filled at 29.6 million. The audit had no such fault in its schedule, so it called each `disk_full` false and each exit a crash. |
| The same | `p8_receipt_honoured`, `true_dead` | The ledger settled all that was confirmed, which members posted from their full disks. But no quorum stayed up, so the long round's forced transactions never entered the log. |
| The same | `p4_answered`, 920 | Those that we read were sent to one member in the second before it stopped for a failed write. |

**Settling the backlog did not free those disks within the 30 s that were left.** Members keep a greatest lifetime of the log (R18), which here was all of it. Most could not write their manifest, and exited at each start.

With 21 copies, members refused over half of each burst as `overloaded`, so only 167,000 and 186,000 that were waiting at the leader's death were later confirmed. With 12, those were 413,000 and 414,000.

## On one machine

Four or five runs shared ten cores, which were nearly full. So the slow windows (`windows`, `p3_fast`) neither show nor refute the latency promise. [The summaries](3100/one-machine.txt) have every count.
To fit 25 minutes, `four` had 3,000 a second and a fixed list of 29 kinds of episode, `keys` had ML-DSA from its start and only replaced the ledger's key, and three runs were shortened to 240 s. `attacks` reached 91 of the 138 attacks.

| run | seed | members, rate | episodes | confirmed | cores idle | worst p50, p99 of 5 s (ms) | result |
|---|---|---|---|---|---|---|---|
| `archive` | 432446811 | 4, 2,000 | 13 | 547,226 | 4% | 359, 1,044 | **Failed**: `p3_fast` 4 of 16, `windows` 12 of 44 |
| `attacks` | 173251564 | 4, 2,000 | 91 | 1,275,664 | 9% | 354, never | **Failed**: `windows` 1 of 119 |
| `copies-attacked-on-ethereum` | 722375356 | 7, 300 | 12 | 72,975 | 5% | 312, 1,285 | Held |
| `copies-on-ethereum` | 888930376 | 7, 300 | 4 | 129,555 | 7% | 460, 944 | **Failed**: `p3_fast` 5 of 23, `windows` 21 of 70 |
| `copies` | 175475325 | 7, 300 | 4 | 128,510 | 7% | 342, 649 | **Failed**: `settles_in_time` 13 of 755, `windows` 6 of 67 |
| `customers-on-ethereum` | 926993877 | 4, 1,000 | 14 | 270,156 | 3% | 309, 859 | **Failed**: `windows` 2 of 29 |
| `four` | 353035512 | 4, 3,000 | 48 | 1,827,898 | 9% | 317, 1,309 | **Failed**: `p3_fast` 1 of 59, `windows` 2 of 79 |
| `keys` | 74390194 | 4, 500 | 9 | 122,057 | 4% | 321, 784 | **Failed**: `p3_fast` 2 of 34, `settles_in_time` 5 of 1,204, `windows` 3 of 40 |
| `member-mirrors` | 342913443 | 4, 2,000 | 16 | 484,074 | 10% | 158, 437 | Held |
| `signers` | 462598861 | 4, 2,000 | 11 | 549,174 | 9% | 269, 912 | Held |
| `together-2` | 1004411574 | 4, 500 | 8 | 244,643 | 6% | 385, 928 | **Failed**: `p3_fast` 2 of 23, `windows` 10 of 87 |
| `together-3` | 460254346 | 4, 500 | 2 | 55,665 | 10% | 251, 621 | **Failed**: `settles_in_time` 2 of 2,425 |
| `together` | 1004411574 | 4, 500 | 9 | 244,935 | 9% | 319, 1,081 | **Failed**: `settles_in_time` 1 of 10,249, `windows` 2 of 87, `checks_finish` 1 of 1 |

**All 5.95 million confirmations settled at their positions, and no answer was false.** The other failures:

| failure | cause |
|---|---|
| `settles_in_time` in `copies`, 13 batches | The ledger was down for 115 s, and the 3,500 partial batches then took 17 s to post, of which 3 s passed before the first post. The audit allows 10 s and two rounds. Before [the poster gathered more at once](3040-a-backlog-of-partial-batches.md), a backlog took a sixth as long as its outage, and here it took a seventh. It is a suspected issue. |
| `settles_in_time` in `keys`, `together` and `together-3`, 8 batches | Each was certified within 1.2 s of the submission of a plan, with rounds of 1 s. We first blamed a member that was killed just then, but one change had no fault. We did not trace it further, and it is a suspected issue. |
| `windows` in `attacks` | The window was the last, in which the recorder sends nothing again, so what an attacker kept was never confirmed. `keeps_confirming` leaves that window out for this reason. |
| `checks_finish` in `together` | The player gave `larkspur follow` 60 s to print 2 GB, so that run has no verdicts on the SDKs. It now gives up only when the feed stalls. `together-2` repeats the seed with that change, and the feed reached its end. |

`control` was stopped before its check had ended, for lack of time. The audit did catch each falsified record of `archive`. Not played: `seven`, `ten`, `thirty-one`, `epochs`, `ethereum`, `providers`, `history`, and the runs for old ledgers, clocks and links.

## Releases

- `testing/released/upgrade.sh` upgraded four members from a fresh build of `4e01fe61`, at 5,000 a second. All 100,000 were confirmed and settled, and the longest gap was 637 ms.
- We started networks on the directories of all three releases. Their 306, 63 and 63 confirmations settled in place, a new transaction settled, the followers raised no alarm, and the ten saved proofs and receipts verified. The directories of 0.1.0 come with no proofs.
- Our first attempt started the new binary on the members of the two later releases. They said that it was too new, as their second epoch names protocol 10. With the changelog's steps, they upgraded.

## What nobody had run

None of these lost anything or gave a wrong answer, on an earlier build or on the final one.

| run | what it adds |
|---|---|
| `customers-on-ethereum` | Orders in three SDKs, and `reconcile`, while the chain stalls and reorganises and nodes fail |
| `copies-attacked-on-ethereum`, `copies-on-ethereum` | Eleven attacks, and a replaced member, with fewer copies |
| `replace_without_the_writer` | A member is replaced while the archive's writer is down. It must wait for as long as that lasts, and then be released (X13). `together` draws that case again too. |
| `signers` | Every key moves to a remote signer, and those of f members, of all and of the ledger go down. The archive's volume is unmounted, and its follower wiped meanwhile. |

## Three judgements of the player were wrong

| it demanded | why that was wrong | it now demands |
|---|---|---|
| That a follower never exits | One with no log refuses, on purpose, an archive directory that it cannot make. No page said so, and one now does. | The same, except for that message from a writer with no log |
| That the feed of senders has every entry | The follower keeps 15 s, and was down for longer. It truly said `pruned`. | Every entry, except of heights that were called pruned and are below the follower's oldest at that moment. A reviewer found our first version too loose, as it took the oldest at the end of the run. Only `together-3` has the stricter one. |
| That a receipt verifies by the first committee file alone | After the ledger's third key in ML-DSA, an offline verifier needs the closing proofs, and says so. Altered receipts were then refused for the wrong reason. | The same, given the closing proofs |

While its archive was down, a follower logged 8,300 warnings in seven minutes, one for each read that failed.
