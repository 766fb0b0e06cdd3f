# 2621. A deputy leads a dead leader's view

## The problem

When a leader died, each dead successor cost another change of view, about 45 ms. Skipping (T7) does not help, as it needs a living leader's last block. Ten frozen leaders in a row gave a p99 of 787 ms.

## The choice

While a view has no block and its leader is gone, members follow a *deputy* in the same view (T12). No rule of safety depends on who proposes.

| who is the deputy | verdict |
|---|---|
| The next working leader | The first plan. It would lead each view of the run, so one mute member after nine dead ones would cost ten deadlines, and a slow one would hand over to itself ([2421](2421-a-slow-leader-hands-over.md)). Not built. |
| The same, but once in a run | It needs a memory on which members must agree, and one that restarts does not. Not built. |
| **The first working member in an order that each view draws afresh** | It needs no memory. A member leads two such views in a row only by chance. |

A member that wakes in the middle of a deputy's term finds the view's own leader alive, and must still follow the rest. Taking the proposer of a block with f+1 votes would let an attacker relay an honest leader's block, and so capture a voter.
So complaints name the deputy, and a member joins f+1 that name a later one than its own.

Each cell is p50/p99 in ms, from one run of `larkspur-sim measure --ms 4000` with ten members failing at once. The second column was measured on the branch of the two lanes, with all traffic light.

| `--outage`, `--row` | before | with deputies |
|---|---|---|
| `frozen`, 10 | 172/787 | 160/385 |
| `frozen`, 4 | 173/578 | 156/384 |
| `killed`, 10 | 164/680 | 160/351 |
| `cut-off`, 10 | 171/777 | 159/384 |

It has not been timed on separate machines.

## What we had missed

- A member counted its own suspicion only after it had looked for a deputy. If that suspicion completed the quorum, it timed out instead. A unit test found it, after over 2,000 seeds had not, as it only costs time.
- Three stories of old disks relied on a silent leader's view timing out, and one then never ended. Their leader now answers pings.
- The oracle at first excused a failed view if the deputy that a member followed was faulty. That would have hidden a healthy leader that was passed over, as a review found. It now goes by the view's own leader alone.

## What is left

T7's skips could now go, which would delete `views_to_end`, `accepts_skip` and the memory of listings. A deputy would first have to propose early (E3), or each handover to a dead leader would cost a QC's time. Verifiers must keep `views_ended` for released proofs.
