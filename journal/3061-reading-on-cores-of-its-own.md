# 3061. Reading, on cores of its own

**Problem.** The targets for reading had been measured only on three cores that everything shared ([2722](2722-look-ups-get-their-threads-past-a-busy-network.md)), so nobody knew which were missed.

**Method.** `testing/appbench/measure-reading`, three runs on an idle 32-core AMD EPYC without IFMA, with a release build. The follower had four cores of its own, except the one that proves pruned positions, for which CPU is counted.
The long log had 100 million entries in the first run, and 10 million in the others. Batches had about 1,280 entries.

| target | the three runs | |
|---|---|---|
| 30,000 look-ups a second, while the log carries 40,000 | 21,400, 23,700 and 21,600 | **Missed** |
| The same with no load, by id and by position | 25,500 to 32,200 | |
| Settlement proofs, with no load | 26,500 to 29,500 | **Missed** |
| Look-ups by id in the long log | 17,800, 18,500 and 17,400 | Its length costs nothing. |
| Offered twice its capacity, it answers 90% of that | 30,000 to 35,200, which is 105 to 138% | Met |
| It refuses the rest at once | 15 to 4,100 a second. Answers took 216 to 240 ms at the median. | **Missed**: the rest wait unread. |
| 1,000 late feeds catch up within 15 s | All within 1.2, 1.0 and 1.0 s | Met |
| Live feeds stay under 0.3 s meanwhile | p99 210, 106 and 271 ms. The slowest took 982, 157 and 415. | Met at p99 only |
| One sender's 100,000 entries in 5 s, verified | 6.3 s among 100 million, and 5.9 and 6.1 among 10 | **Missed** |
| A pruned proof in 2 ms of CPU | 4.8, 4.6 and 4.8 ms | **Missed** |
| A TypeScript stream over HTTP, 5,000 a second | 6,200 to 7,700, in nine trials | Met |

**A wrong guess.** We took 64 connections to saturate a server. With 8,000 it answers more, so the share above 100% says that the capacity is understated, and the look-ups under load may be too.

**Nothing was changed.** The worst gap is the pruned proof. By the code, it reads and hashes its whole batch, as an archive has no trees. Adding those is a new version of the archive's objects, and a cache of batches does nothing for random positions. We did not profile it.
