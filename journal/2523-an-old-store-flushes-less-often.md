# 2523. An old store flushes less often

**Problem.** The manifest lists every run of ids, and each flush and each step of pruning writes it whole. With the runs of a week at 250,000 a second, a ledger under 40,000 a second wrote 73 MB/s in place of 36, and an old id took 3.2 ms, as every run was asked.

| option | |
|---|---|
| Merge old runs | Rebuilding a run, rolling back and including repaired batches all rely on each run having one span of the log. Not built. |
| Append changes to the manifest | A new format, with its own torn writes, copies and mirror. Not built. |
| **Rest after each write, for a second for each 4,096 runs** | No format changes. Writes are bounded at any age and rate, and the runs grow instead. |

With *n* runs each covers *n* / 4,096 seconds, so a week takes about 50,000 runs at any rate, with a flush every 12 s. The price is that expired ids stay in memory, and batches on disk, for that much longer. After a year without pruning it is two minutes.
A look-up finds its runs by binary search. No test has a store that old.

We gave a new ledger 576,782 runs of one page each, as in the first measurement, and played 40,000 a second for 28 s. It is one run, on three cores, where the committee confirmed only half of that load.

| | writes | cores | an old id | start |
|---|---|---|---|---|
| No runs | 20 MB/s | 0.19 | 0.8 ms | 0.2 s |
| 576,782 runs | 27 MB/s | 0.57 | 0.3 ms | 14 s |

So age added 7 MB/s, where it had added 37. That is about one write of the four copies, which should come only every 140 s at that length. The CPU is probably the check of presence, which compares each copy with the manifest. We did not profile it. The start still reads every run.

## Two other costs of age, which remain

**A ledger that has lost one directory still serves nothing until it has copied the other.** We read the start, and built nothing. A store that begins at the settled head could get its older batches only as replacements, one file each, which is 18 million files for a week.
A store that fills in order while the ledger serves breaks what the checks at a start rest on: that a commit point follows its batches in both stores. The likelier way is a third state for a directory, in which its small files count and its store does not yet.

**All nodes still verify a round's chunks at once.** Each is verified at both of its looks, with every certificate. The second look could skip those that it has seen. Spreading the rest over the round would delay pruning by as long, which the sizing of disks does not allow for.
