# Derive a batch without changing the log

## The problem

An early share signs the header of a block that has not committed. `Log::derive` claimed each id in the store's index as it went, and only a restart
could take a claim back. The gateway reads that index too, and takes an id in it for one that has a position.

The same task checks duplicates and builds the tree for every transaction, and is one of the limits on capacity ([journal 008](008-what-limits-throughput.md)). So a pure derivation
must not cost much more, and must not be done twice.

## The options

1. **Claim at once, and undo.** The gateway would see ids that may never get a position, and a flush could move them to disk. Not built.
2. **Keep the claims with the batch.** Deriving reads the index, and the sets of ids of the uncommitted batches before it. The commit writes the ids
   to the index. Abandoning a batch is dropping it. But the index is now visited twice.
3. **The same, a shard at a time.** Both visits sort a batch's ids by shard first, so each takes 64 locks in place of one for every id.

Nanoseconds a transaction, from `cargo run --release -p larkspur-store --example derive`, with two batches ahead. The machine was busy, and runs varied by a factor of two,
so these are the best of several, played alternately.

| | 1,280 a block | 8,000 a block |
|---|---|---|
| before | 588 | 661 |
| option 2, one run | 936 + 545 | 912 + 432 |
| before, beside that run | 1,244 | 1,079 |
| option 3 | 375 + 165 | 470 + 171 |

The first figure of a sum is spent before the commit, and the second at it.

## What we chose

Option 3. Within the noise it costs what the old way did, and a quarter of the work has left the path to an early certificate. Twelve seeds of the simulator
gave the same traces before and after, byte for byte.

The commit checks again that each id is new, and halts the member if one is not. That costs nothing, as it has to insert them anyway.

## What we nearly got wrong

The store compares only an expiry's second and 128 bits of the hash. Sets of whole ids would have let two ids that collide in that part both get a position if
they met before a commit, and only one if they did not. Members would then have disagreed by their timing. Both now compare an `IdKey`, as the ledger does.
