# Keep live ids in small tables, and expired ones in sorted runs

## The problem

While the ledger is stalled no id may be forgotten: 29 million after one round, 87 million after
three. Memory must not follow them, and every transaction is claimed on the core's one thread. A
single hash table stops that thread for as long as it takes to grow.

## The choice

In memory, one table for each second of expiry in each of 64 shards. On disk, runs of many seconds.
A file for each second would be 86,400 files a day on the ledger, which never forgets, and a forced
id that comes late would have to change a finished file. With runs it simply joins the next one.

## Figures

`cargo run --release -p larkspur-store --example backlog -- ARGUMENTS`. Single runs, on a shared
32-core VM with a load average of 5 to 27. A batch is 800 claims.

| arguments | allocator | a claim | slowest batch | peak memory |
|---|---|---|---|---|
| `29000000` | system | 374 ns | 10 ms | 119 MiB |
| `87000000` | system | 399 ns | 15 ms | 121 MiB |
| `29000000` | mimalloc, as in a member | 428 ns | 15 ms | 192 MiB |
| `12000000 300 one-second` | system | 1,241 ns | 22 ms | 413 MiB |
| `12000000 300 one-second` | mimalloc | 877 ns | 100 ms | 477 MiB |

The last two are an attack: 12 million ids that expire in the same second. Finding an id anywhere in
the backlog took 32 to 144 us.

## What failed

We aimed at 150 ns a claim, and got about 400. We blamed the growing of tables, and sized each
second's table from the one before (commit "Try sizing each second's table from the one before, and
restoring ids a shard at a time"). Side by side on 5 million ids it took 449 ns against 409, so it
was removed. Our next guess is cache misses, which claiming a whole batch at once could overlap. We
have not profiled it.
