# 1130. Three waits of a member that rejoins

**This is an attempt, and none of it is in the code.** Pairs are p50/p99 in ms.

**Problem.** Killing ten of 31 members 3 s after ten others return took p99 to 1,352 ms ([870](870-the-pipeline-on-31-machines.md)). The quorum then needs every returned member, and some were still behind.

## The causes

In the run that logged each member's progress, a member took 0.5 to 0.9 s to start, and nine of ten had fetched 200 batches and joined within 1.4 s more. Two then stood at height 275 or 276 for over a second, while later batches arrived.
That began before the second ten were killed, so no request was with a dead peer.

1. **A refusal overtakes batches, which then cancel it.** Members that restart together ask each other, so a peer often has only the first part of a run. It sends that part, and then says which batch it lacks.
   That message takes the control connection, and arrives first. Since [780](780-quick-refusals-filled-slow-links-with-copies.md) a batch takes a refusal back, so the run waits for the whole `ANSWER_TIME`.
   With 31 simulated members, one was told at 4,586 ms that its peer lacked batch 130, and asked again at 5,659. Another waited from 4,725 to 5,816. The real logs fit this, but do not record requests.
2. **Withheld bundles count as a late link.** Peers withhold bundles from a member that is behind (R11). It takes that time for lateness, and so has up to 1.5 s of patience (L7) before it fetches a bundle that will never come.
   Usually a batch brings it. But if the certificate needs this member, there is no batch. That fits the real member which lacked bundles of committed blocks for 0.9 s, while final certificates stood still.
3. **A slow or silent source has a second**, however quickly other runs come. One real member gained two batches in 750 ms. We did not find why its source was slow.

## What we tried

| | rule |
|---|---|
| *refusal* | A refusal names a height, and holds again once the run has reached that. |
| *lateness* | A lane is late only from when its bundles could come again. |
| *overtaken* | Once a run that was asked for no earlier is complete, the run that the log waits for has only 250 ms, or a round trip and twice what the slowest recent runs took. Its peer is still charged for a second. |
| *passed over* | There is no patience for a bundle if a later one of its lane has come. |
| *level peers* | Peers that have said they are behind, and have signed nothing since, are asked last. |

In the simulator, 5 of 16 members return within 240 ms after 3 s away, under 16 MB a second on 1 Gbit/s, and five others crash a second later. This is the time until the last gives a final share, in ms, for six seeds:

| *refusal*, and | |
|---|---|
| nothing else | 1,106, 1,324, 1,321, 1,339, 1,247, 1,296 |
| *lateness* | 929, 920, 949, 987, 1,065, 965 |
| *passed over* | 930, 946, 949, 986, 1,031, 1,065 |
| *lateness* and *level peers* | 1,035, 980, 952, 1,035, 957, 943 |
| *lateness* and *overtaken* | the same as without *overtaken*, as no source is slow |

Clients' longest waits were 270 to 382 ms in all of these. We did not time *refusal* against its parent alone.

We chose the first three. On 31 machines at 40,000 a second, these are the worst 5 s of three runs each:

| | worst 5 s | longest gap, ms |
|---|---|---|
| without them | 189/**1,155**, 256/**1,245**, 228/**1,737** | 537, 546, 873 |
| with them | 194/465, **537/1,548**, 224/668 | 155, 313, 321 |

In the 5 s after the second ten were killed, p99 fell from 877, 983 and 1,581 to 260, 283 and 338. The run that missed did so in the 5 s before that, in which the first ten return. We did not trace it.

## Why it is not in

With the three rules, the simulator's tests and all its campaigns passed, and the known issue's test no longer failed. But the unit test `a_slow_link_is_kept_full_and_carries_few_copies` got 118 copies for 129 batches.
By our reading, *overtaken* has two flaws. A run counts as overtaken by one that was asked for just before it, in the same step. And a retried run is timed from its second request, even if the first brings it, so each early retry makes the next come sooner.
That may also be what slowed the run that missed. We ran this test of one second last, after twenty minutes of others, and had no time left to check the other two rules without *overtaken*.

**Wrong guesses.** We suspected dead or throttled sources, and then a long chain of refusals among the returned members. *Level peers* was meant for that, and gained nothing.

**What to try next.** *Refusal* and *lateness* alone. For *overtaken*, count only runs that were asked for strictly later, and time no run that was retried, as in Karn's algorithm.
