# Pipeline posts into one writer

## The problem

250,000 transactions a second are 95 MB/s, and the ledger may be 70 ms away. A backlog clears only as
fast as posting beats that. Batches must be accepted in order, and a round must settle only what is on
disk.

## The choice

A poster keeps up to 32 MiB unanswered, in posts of 4 MiB. It spreads them over four connections,
because Linux's default send buffer of 4 MiB holds one connection to 60 MB/s at that distance. The
ledger checks certificates and hashes data for several posts at once. A post that is early waits for
the one before. One thread then applies the rules to all that is waiting, syncs once, and answers. It
also closes rounds, so nothing can be settled before it is written.

Stop-and-wait with large posts was not built. It would leave the link idle during each check and sync.

## Measured

`cargo run --release -p larkspur-ledger --example posting -- ARGS`, on a 32-core VM that other work kept
at a load average of 38 to 86. Its proxy delays bytes but not TCP's acknowledgements, so these runs do
not test the four connections. Times include the wait for the first poster.

`--seconds 1 --backlog-seconds 20`, which is 2 GB and 5.25 million transactions:

| unanswered | patience | posted, MB/s |
|---|---|---|
| 32 MiB | 3.9 s | 150, 140 |
| 64 MiB | 3.9 s | 145, 155 |
| **32 MiB** | **1 s** | 196 |

With no arguments, at a steady 250,000 a second, the ledger kept up, 160 ms behind at the median. It
served the settled log at 360 to 560 MB/s in batches of 5,000, and at 210 to 240 MB/s in batches of 800.
The directory of 2 GB opened again in 0.5 to 0.7 s.

## What we guessed wrong

The first backlogs cleared at under 120 MB/s, and we blamed the window. Doubling it changed nothing,
so it stayed at 32 MiB. A third of the time had been spent waiting for anyone to step in (journal 017).
