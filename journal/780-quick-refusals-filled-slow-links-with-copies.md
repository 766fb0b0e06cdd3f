# 780: Quick refusals filled slow links with copies

**Problem.** Under load, a declined request for batches was never retried. Retrying it cured restarts, but made a committee on slow links miss its bound at every seed, and [690](690-earlier-retries-cure-restarts-and-hurt-slow-links.md) did not find out why.

**The trace.** The simulator now traces each bulk message as it leaves a limited link. In the failing test, three honest members each lack 35 MB, on links of 100 Mbit/s. At the first seed they were sent this much, in MB:

| | batches that they needed | copies from peers | copies from the ledger | caught up after |
|---|---|---|---|---|
| never retry under load | 106 | 26 | 9 | 4.5 s |
| retry after 30 ms, as in 690 | 114 | 158 | 72 | 8 s |

So copies took two thirds of those bytes. A request costs its peer the square of its time (R10). On a full link an honest answer takes 500 ms and a refusal 100, so refusing was 25 times cheaper, and the peers that refused got most requests.
Some of those were other members that were behind. Two refusals bring in the ledger, and a batch from the ledger has every later run asked of it too. Others were twins, of which one refused while the other sent the run. No copy counted toward the window, so the queues only grew.
The endless credit had hidden this by accident: it made a refusal take as long as an answer.

**Options.** Each keeps the rule that a run earns time only from earlier ones, counts a silent peer as declining, and lets a batch from the peer take its refusal back. The figures are for that test's scenario with eight seeds, or five in the first row:
the mean time until all members took transactions again, and the part of the bound that the worst duty used.

| a declined run waits | ms | least and most of the bound |
|---|---|---|
| for as long as anything arrives, as before | 6,270 | 57 to 94% |
| 30 ms (one seed) | 9,550 | 115% |
| **30 ms, and as long as runs now queue. Chosen** | **4,887** | **47 to 65%** |
| 30 ms, and as long as the fastest run takes | 5,406 | 50 to 80% |
| the same, and the ledger is asked only after f+1 working peers have failed | 5,075 | 48 to 75% |
| the same, a surcharge on each refusal, and credit from runs up to 500 ms later | 6,325 | 48 to 106% |
| the chosen rule, with that rule for the ledger and the surcharge | 4,968 | 46 to 112% |

The queue is the time by which the fastest recent run exceeded a round trip. On a link with room it is nearly nothing, so the retry is as quick as in 690. On a full link a retry could not arrive sooner anyway.

**Wrong guesses.** We expected to need a new design with a window for each source, and a stricter rule for the ledger. Neither was needed. Shunning peers that decline made the worst seeds worse, probably because the honest uplinks alone are too few here.

**What f Byzantine members can do.** They can put off a retry by delivering earlier runs slowly, but never beyond the second that a silent peer has. One that declines and still sends can cause a copy, as it could by being late.

**Still open.** Some of that scenario's other seeds miss the bound, as lanes fill while members catch up. That known issue stays.
The figures above are for blocks every 32 ms. At 12 ms the test's third seed misses the bound. There the committee resumes without the third member, which rejoins 2.5 s after the others and is behind again a second later.
Its runs then hold only two batches each, and the honest uplinks are nearly full. Copies were an eighth of its batches until it rejoined.
