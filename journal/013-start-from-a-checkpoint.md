# Start from a checkpoint at the head of each file

## The problem

A member must confirm again within 10 s of a restart, with any backlog. Replaying 29 million
transactions is reading over 10 GB.

## The choice

Each file begins with a checkpoint: the index of the file before, and the records that still wait.
A start reads that one frame of each old file, and replays only the newest. An index file beside
each log file would do the same, with one more file to sync, to lose, and to keep in step.

What is left is putting the live ids back into memory. Each batch keeps 24 bytes of each id for
this, so no transaction is read or hashed.

## Figures

`cargo run --release -p larkspur-store --example backlog -- ARGUMENTS`. Single runs, on a shared
32-core VM. Payloads are empty, so a real backlog has about 2.7 times as many log files.

| arguments | files | restoring ids | open | peak memory |
|---|---|---|---|---|
| `29000000` | 195 | one at a time | 0.69 s | 102 MiB |
| `87000000` | 598 | one at a time | 0.80 s | 105 MiB |
| `29000000` | 195 | a shard at a time | 0.55 s | 131 MiB |
| `12000000 300 one-second` | 57 | one at a time | 5.0 s | 510 MiB |
| `12000000 300 one-second` | 57 | a shard at a time | 2.7 s | 505 MiB |

The first two rows used the system's allocator, and the others mimalloc. The last two ran side by side.

## What we guessed wrong

We expected reads to be the cost, and gave them four threads that inserted each id as it came. With
12 million live ids that took 5 s. Grouping 16 batches' ids by shard first, with the same reads,
halved it.
