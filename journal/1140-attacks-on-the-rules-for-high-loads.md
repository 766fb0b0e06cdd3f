# 1140. Attacks on the rules for high loads

**The problem.** Large blocks (E7), relief (K4), larger optimistic proposals (L8), heartbeats (T9), fewer steps (Q2) and striped posting (G15a) had been tested only by their authors. This review read them, and then attacked them with the Byzantine member.
It found a crash and a halt. **Both were found by reading**, and only then shown on real processes. Neither rule is in 0.1.0.

## One leader could abort the honest members

Q2 asks, as each claim arrives, whether its block's verdicts are in. The block is in the tree by then, but has not been validated. A leader proposed a block that named lane 255, and sent a claim for it. Listing the block's lanes
overflowed a shift. Two of three honest members aborted at the first attempt, and the committee stopped. Both functions had a comment that they were for valid blocks only.

We could have made that one caller wait for validation. Instead `Block::lanes` now takes any block, so no caller has to know. The attack is `unknown-lane`. The older attacks missed it, as none follows such a block with a claim.

`larkspur bench` reported the two exits, but ended with "Every promise was kept" and status 0, as it counts a member that has ended as one more fault. We have not changed that.

## One member could stop settlement for good

G15a relied on striping ending by itself when nothing is delivered. But [repeats count toward its rate](981-the-ledger-assigns-heights-to-posters.md), so one member can keep it on at any load, with an old header and padding.
And a lost post counts as under way for ever. Once half of the members have one, the timeout grows twice as fast as any assignment's age, so none is taken over.

| four members, 500 a second for 30 s, `hoard-assignments` | settled, of 15,000 |
|---|---|
| No other fault | all |
| One member's keys are rotated at 8 s | **3,993**, after a further minute |
| The same, with the fix | all |

We take the lost posts to be those that overtook the closing batch, which the ledger refuses. We did not trace them.

| option | verdict |
|---|---|
| Do not count repeats | That was one cause of the collapse on 31 machines. |
| Cap the timeout | Not enough. By reading, lost posts also use up their members' two assignments, one late honest member lets all suspended ones back in turn, and one padded or tiny post sets the size of all assignments. Each would need a rule. |
| End striping when nothing has been stored for a while | The attacker posts one batch now and then, or starts striping again at once. |
| Review what striping has stored, and pause it | Chosen. After each 20 s of striping, under 24 MB/s of new batches turns it off for two minutes. That bounds every cause at once. Spells add up, or an attacker would end each just before its review. |

Only the last was built. It has three costs. An attacker can still delay settlement by up to a minute, again and again. It may hold the ledger to 24 MB/s under a higher load. And a few short honest bursts can fail a review,
so that a peak in the next two minutes has one poster. Those bounds are from the rule, and were not measured.

## What only cost time

Four real members shared three cores with the ledger and the load, on `continent`, with terms of 3 s. The attacker was a development build, and so were the honest members at 1,000 a second. **Each row is one run**, of 15 to 25 s, and says little of speed.
In each, every transaction was confirmed and settled, and no process ended. The command was `larkspur bench --members 4 --topology continent --round-seconds 2 --set tuning.term_ms=3000 --rate R --attack NAME`.

| a second | attack | p50/p99, ms | longest gap | failed views | most MiB |
|---|---|---|---|---|---|
| 2,000 | none | 156/365 | 123 | 0 | 257 |
| | `false-queue` | 144/290 | 92 | 0 | 256 |
| | `largest-false-blocks` | 149/456 | 350 | 1 | 257 |
| | `stockpile,abstain` | 171/877 | 742 | 5 | 257 |
| 1,000 | none | 149/226 | 79 | 0 | 242 |
| | `pumped-stockpile,abstain` | **396/1,767** | 1,439 | 5 | 411 |
| | `pumped-private,abstain` | **314**/795 | 224 | 0 | 411 |
| | `largest-bursts` | 174/705 | 428 | 1 | 267 |
| | `empty-heartbeats` | 144/653 | 543 | 2 | 265 |
| | `tiny-posts`, and all keys are rotated | 135/219 | 194 | 0 | 259 |
| | none, and a member is down for 5 s | 153/817 | 199 | 0 | 239 |
| | `false-catch-up`, and the same | 160/592 | 188 | 0 | 264 |

The pumping attacks delivered 625 and 896 MB to each member, while they pumped for about half of the time. That is above the rate at which blocks grow, but we did not record the blocks' sizes.
Relief needs five members, so on real processes `false-queue` attacked only the window.

With ten of 31, by `larkspur-sim attacks --seconds 10 --gap-ms 10 --mbit 5000 NAME`, one seed. No run broke a promise.

| attack | p50/p99, ms | longest | honest leaders deposed |
|---|---|---|---|
| none | 111/151 | 164 | 0 |
| `pumped-stockpile,abstain` | 142/529 | 714 | **1** |
| `pumped-private,false-queue,abstain` | 130/256 | 347 | 0 |
| `largest-bursts` | **311**/772 | 822 | 0 |
| `empty-heartbeats` | 112/635 | 680 | 0 |
| `false-catch-up` | 110/149 | 165 | 0 |

Stockpiles were a known issue already. With `late-certificates,instant-handover`, the largest bursts depose a leader of 22 too, which now has a test.

**Not tried.** Any attack beside an honest high load, false askers while an honest member catches up under one, and several faulty posters together.
