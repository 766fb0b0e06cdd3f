# 980. Read the log once, while the load runs

**The problem.** Each of eight load machines read the whole settled log after the load, and verified every signature in it. Runs of 10 s at 500,000 a second were given 70 s for that, with 40 machines waiting.
At 25 million transactions the ledger would have sent 76 GB.

| option | the ledger sends | why not |
|---|---|---|
| Every load machine reads while the load runs | 8 logs | 3 GB/s at a million, and signatures would take five of each client's eight cores. |
| Each reads an eighth, and the tallies carry the ids | 1 log | Uniqueness and every answer need all the ids in one place: 450 MB of tallies. |
| The same, with a feed of ids from the ledger | 1.8 logs | A new public API only for tests, for which the ledger hashes every batch again. |
| **One more machine reads while the load runs, and is sent the histories** | 1 log | Chosen. It costs a fortieth more machines, and takes nothing from clients. |

These were reasoned, and only the last was built. The checks are the same code. Two of them had assumed that all rounds come before any batch: a slot for a transaction that was already settled,
and a round that settles no new batch. Every test of the checker now reads its log in both orders, and requires one report.

**What changes.** The checker also catches a ledger that goes back on a round. It no longer shows that the ledger can still serve, after the faults, what it served before them.
The ledger serves a reader during the load, as it would in production.

**Measured** on an eight-core machine, in one run of 31 members at 500,000 a second: it had checked all 7.5 million transactions 2.5 s after the round that settled the last, and was never more than 4.6 s behind a round.
In a run of 45 s at that rate it was up to 9.3 s behind, and all 22.5 million were judged 18 s after the load. For the first 12 of those it was waiting for the ledger. We have not run 25 s at a million.
