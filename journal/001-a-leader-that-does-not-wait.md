# A leader keeps the lead for a second, and does not wait for QCs

## The problem

In Jolteon each block has a new leader, who must first see the QC of the block before. On the
`continent` topology that is one block every 50 to 70 ms, and a transaction waits half of that for
the next. The network alone allows 143 ms that way, and the target is 160 ms with real disks and
signatures.

## The options

We made a view hold a *chain* of blocks, with the last one marked. A term of 0 then gives rotation at
every block, so both designs are the same code (`tuning.term_ms`), under the same proof and model.

31 four-core machines, 40,000 a second, 15 s runs played alternately (`tools/hosts/plans/trade-offs.json`).
Each cell is p50/p99 in ms.

| | all up | CPU a transaction | 10 down |
|---|---|---|---|
| a term of 1 s, a block every 20 ms | 157/242\*, 139/195, 138/179 | 10.7 µs | 180/263, 180/372 |
| rotation at every block | 175/236\*, 159/251, 157/209 | 7.4–7.8 µs | 209/394, 215/1,295 |
| a term of 1 s, a block every 40 ms | 159/213, 159/213, 157/206 | 7.5–7.7 µs | |

\* The machines had just started, and some of their links were not up.

Longer terms, with 10 down, one 30 s run each: 1 s gave 180/261, 3 s gave 179/305, 8 s gave 180/275.
In each the first second set the p99. A second without a hand-over has a p99 of about 205 ms, and one
with a hand-over 230 to 290 ms.

## What we chose

A term of one second. It is 20 ms faster than rotation with all up, and 30 ms with ten down. It also
separates the rate of blocks from the round trip, so the rate can be chosen (journal 005), and lowered
when CPU is short. Rotation stays available, as it costs no code.

We kept the term short although a long one has fewer hand-overs. The difference did not show in a whole
run's p99, and the term bounds how long a liar can censor one lane or the ledger's inbox.

## What we guessed wrong

We expected the stable leader to be a plain win. At equal CPU it is not: with a block every 40 ms it
has rotation's wait with all up. What it buys is the choice, and the case with members down.

We thought of letting the next leader propose on seeing the last block, before its QC. By arithmetic
it would take 25 to 35 ms off the hand-over. We built it later, and it took 24 off the p99 (journal 065).
