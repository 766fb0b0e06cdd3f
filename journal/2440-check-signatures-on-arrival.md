# 2440. Check signatures on arrival

## The problem

A member began to check a block's signatures when it had the whole block, because the block's height decided who checks which lane. The others need its claim as soon as they have the QC, so the whole check lay on the path of every transaction.
On 31 machines, checks were the largest cost: 1.5 of a member's 3.8 cores at 500,000 a second. A few machines had lost three to five of their eight cores, and checks now run at a lower priority than the replica.
Meanwhile a bundle sits at each member for tens of milliseconds before its block comes.

## What we built

A lane's checkers no longer depend on the block. They are its own member and the working members after it (K1), and they check a bundle once they have acknowledged it. `safety` records a *finding* for each bundle, by name, and a lane's part of a block is good once every bundle has a good one. Claims and K2 are unchanged.

There is no queue of checks. When there is room for a group, the member picks again: committed blocks, other blocks, and then arrivals in the order of fair queueing. What f+1 others have claimed is not picked, so a slow member drops work without a rule for that.

A lane could otherwise have members check without end what is never ordered: it sends a run of full bundles, and then has one small bundle of a later incarnation ordered, which frees its room (`abandoned-bundles`).
So each lane has an account: signatures checked on arrival, less transactions committed. At the lane's limit, its bundles wait for their blocks. With four attackers of 13 and 1,000 honest transactions a second, members checked 220 signatures for each of those in a run of 6 s, and 878 without the account.

## In the simulator

`larkspur-sim measure`, with 31 members, and [these cases and runs](2440/runs.txt). Each cell is one run, as p50/p99 in ms, and in brackets how often each signature was checked outside admission.
The simulator has one core for checks, at 9 µs a signature at 40,000 a second and 3 µs above. A *weak* member checks four times as slowly. A *sick* one also stands still for half of the time, and has slow checks, jobs and syncs.
For these runs the sizes of groups were divided by `--scale`, and they came before the two corrections below, which no such run reaches.

| case | before | on arrival |
|---|---|---|
| 40,000, all up | 140/181 (15.0) | 137/178 (15.0) |
| three weak | 140/181 (15.0) | 137/178 (15.0) |
| three sick | 149/244 (14.6) | 146/236 (14.8) |
| ten down | 156/214 (12.0) | 153/214 (12.0) |
| ten down, three weak | 163/224 (11.8) | 153/214 (12.0) |
| 300,000, all up | 171/230 (12.2) | 162/215 (12.3) |
| three weak | 177/232 (12.3) | 164/216 (12.5) |
| three sick | 178/304 (12.3) | 168/286 (12.4) |
| ten down | 198/267 (12.0) | 186/253 (12.0) |
| ten down, three weak | 206/299 (12.1) | 191/285 (12.4) |
| 400,000, all up | 178/232 (12.4) | 165/215 (12.2) |
| three weak in a row | 183/241 (12.5) | 168/233 (12.4) |
| ten down, three weak | 212/316 (12.0) | 193/299 (12.3) |

Real members split a large check over their cores, so expect less of a gain there. Checks grew by up to 3% with weak members, for whom others step in.

## On real processes

`larkspur bench --members 4 --topology continent --rate 30000 --seconds 6 --round-seconds 2 --seed 7`, alternately, with all processes on four cores that were 85% busy.
The later build also has [2441](2441-fetch-a-stockpile-first-and-owe-it-in-turns.md) and a few unrelated changes. Each run has new keys, and so another leader.

| | p50/p99 in three runs | a member's cores for checks | its CPU for a transaction |
|---|---|---|---|
| before | 152/218, 154/205, 146/196 | 0.23 | 21.6 to 22.0 µs |
| after | 165/229, 151/205, 148/207 | 0.26 | 22.6 to 23.0 µs |

So **there is no gain to see here, and checks cost 13% more**, probably as groups are smaller. A block's checks take only a few milliseconds at this rate. Adding the waiting arrivals to a block's group might undo that cost. We have not tried it.

## What lost

These were trials of a line or two, and were not committed.

| option | result |
|---|---|
| f+2 checkers at any load, as we had planned | 145/187 at 40,000 with all up, against 137/178. A verdict then needs eleven of twelve members, and some lane's twelve include the two most distant. At 300,000 it saves a tenth of the checks, and has the same medians, but 172/293 with three sick against 168/286. So the number of checkers stays as it was. |
| Start a group after 11 ms, and not after a tick of 22 | The table's runs have 11. With 22 the medians are within 2 ms, and groups are half as large again: 1,690 signatures at 300,000. We kept 22. |
| Have the next third of the row step in at once, whenever it is idle | Not built. Claims come only with the block, so it cannot know that the others have finished. It would add 40% to the checks. |

Groups are still smaller than before: 240 signatures against 610 at 40,000 a second. By [063](063-two-signature-libraries.md) that costs up to a fifth more for each. At 300,000 the old checks were split into parts of about 1,100 anyway.

## Two wrong guesses

We meant to delete both the rows that turn with the height, and the rule that leaves spare checkers out while work queues. The tests of overload refused both. They have seven members, whose one core checks 40,000 signatures a second.

| confirmed a second | needed, and met before | fixed rows, always with spares |
|---|---|---|
| Every lane is flooded. | 104,000 | 68,800 |
| One lane is flooded. | 63,000 | 39,500 |

The first row lacks nothing but the rule for spares, which is back. The second is a fault of fixed rows: the same few members check all of a busy lane, so one machine's speed is that lane's limit.
Rows that turn with each bundle do not help, as a claim needs all of a lane's bundles in the block. So a lane that *dominates* a block has the old row there, and is checked when the block comes.
That is a function of the block, so members agree on it. A wrong forecast only wastes or delays one block's checks. Whoever builds verdicts by bundle ([2442](2442-model-the-verdict-by-acknowledgements.md)) meets the same limit.

## What changed beside that

- We removed `tuning.spare_checkers`, and put it back. The first release wrote it into every member's configuration, which then no longer opened, and with the number of checkers unchanged nobody gained by that. The campaigns now leave it unset.
- A member no longer claims a block that it has sequenced before its own check ended. The test of relief (K4) had counted such claims, and now counts the signatures that the member checks.
- A lane is barred (L4) for a forgery in a bundle that the mempool holds, or in a block whose bundles are all authentic. The planted bug `bar-for-made-up-bundles` bars it for any forgery.
