# 2642. Fewer checks under a high load

**On 31 machines one spare lost, and the default is two again** ([2764](2764-where-the-time-goes-with-bare-parts.md)). A busy member still leaves its spare checks out.

## The problem

On machines without IFMA, checks of signatures are the limit: 3.1 of a member's cores at 310,000 a second, with 13 ms of waiting for a thread ([2763](2763-two-lanes-against-the-window-on-31-machines.md)).
A verdict needs ten checks beside that of the lane's own member. Under a high load there were twelve, however short of CPU members were. We had kept the two spares because a busy member steps in late (K3).

## What we built

Under a high load a lane has one spare. A member leaves even that check out while a block waits for its own, and takes it up again when none does.
So each member decides by its own queue. Those with CPU to spare still cover for slow ones, and when nobody has any, nobody does spare work. The idea comes from [2640](2640-the-verdict-by-acknowledgements-built-and-not-kept.md).

`larkspur-sim measure --scale 50 --ms 2000`, with 31 members, and the sizes of groups divided by 50. Each cell is [one run](2642/runs.txt), as p50/p99 in ms, and in brackets the checks of each signature. A *weak* member checks four times as slowly.

| thousands a second, and µs a signature | before | two spares, left out after 15 ms | one spare, likewise | **one, left out at once** |
|---|---|---|---|---|
| 250 at 5, all up | 149/198 (12.4) | 149/197 (12.4) | 151/198 (11.5) | 150/196 (11.5) |
| 250 at 4, ten down | 170/232 (12.0) | 169/228 (12.0) | 171/233 (11.1) | 172/228 (11.1) |
| The same, four weak | 175/261 (12.4) | 176/267 (12.4) | 177/278 (11.6) | 179/279 (11.6) |
| The same, three sick | 255/384 (12.1) | 263/373 (12.1) | 257/453 (11.3) | 263/410 (11.2) |
| 310 at 6, four weak | 222/295 (13.2) | 210/298 (12.6) | 208/308 (12.1) | 185/282 (11.9) |
| 310 at 5, ten down, two weak | 279/491 (12.1) | 248/398 (11.7) | 232/369 (11.3) | 219/375 (11.2) |
| 310 at 6, ten down | 650/1,030 (12.1) | 256/307 (10.4) | 251/298 (10.4) | 269/347 (10.4) |

Leaving the spare out gives the gain at the limit. Having one spare in place of two saves 8% of the checks below it, and **costs about 20 ms of the p99 when some members are slow**. `spare_checkers = 2` undoes that part.
The commit's message quotes the last row from the third column. The runs are short, and include the start of the load.

## What lost

| option | result |
|---|---|
| No spare at all | 10.5 checks and 265/419 with three sick members, which is as good. But every member is then needed for some lane, and real machines stall more than these. It is the next thing to try on them, with `spare_checkers = 0`. |
| A spare more for each block that commits before its verdicts, which had helped bulk lanes | 356/630 in the last row. At the limit every verdict is late, and more checks make it later. |
| No relief (K4) | 395/710 with two weak, and 315/382 with four. Leaving spares out does not move what a slow member owes. |

## The size of a part

"member: always share a check of signatures among threads" splits each check into parts of at least 384 signatures without IFMA ([2761](2761-why-slow-machines-got-worse.md)).
At 250,000 a second members then spent 2.51 cores on 2.94 million signatures, where `4e01fe61` spent 2.25 on 2.90 million, both with admission. So the extra CPU is not wasted checks. A run with the former parts of 1,024 spent 2.49 on 3.12 million, which puts the small parts' cost at about 6%.
That is inferred from runs on different machines, and a benchmark on a busy one was too noisy to confirm it. Parts of 768 might win most of it back, but make each check slower. Only separate machines can say which matters more.
