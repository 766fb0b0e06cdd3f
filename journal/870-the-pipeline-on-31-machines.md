# 870. The pipeline on 31 machines

## The questions

One machine of 32 cores is full with 31 members at 40,000 a second, so [740](740-make-a-block-cheap-and-then-frequent.md) could not tell a gain from a queue for its cores. It cannot carry 500,000 a second at all.

1. What do cheap and frequent blocks gain when each member has its own cores, with all up and with ten down or frozen?
2. With larger blocks and more threads, what limits 31 members at 500,000 a second, from a cold start? Do they still collapse with ten frozen, and why?
3. Has the work since `df182bc1` cost latency or CPU at 40,000 a second?

The smallest cluster that answers them has 31 members of eight cores, a load machine in each of four regions, and one for the ledger.
