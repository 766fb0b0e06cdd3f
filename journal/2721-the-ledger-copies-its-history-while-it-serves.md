# 2721. The ledger copies its history while it serves

**Problem.** A ledger that had lost one directory forced nothing until it had copied every batch from the other: 7.2 s for 2.7 GB, and by extrapolation 6 to 18 hours for a week at 40,000 a second ([2523](2523-an-old-store-flushes-less-often.md)).

**The constraint.** The old history exists once whatever we do. But nothing that the ledger acknowledges from now on may exist once, and members must not be told that they may prune what does.

| option | why not |
|---|---|
| Open the new store at the settled head, with all before it awaiting repair | That needs no new code, but each repaired batch is a file: 18 million for a week. |
| Fill in order, and settle nothing until that is done | Members' disks fill after about 8 hours without settlement. |
| A second, temporary store for new batches | It would index every id a third time, and readers would have to change stores. |
| Copy the log's files | A store's files carry its id, and an open store does not take old files back. |
| **Fill in order, and put new batches in plain files beside it** | Chosen. The others were not built. |

The store that is behind takes every commit point, so on disk it is just an interrupted restore, and no check at a start had to change. `recent/` is read only if the other directory is lost too, so it needs no index.

The unsettled batches can be a round's worth, which is 13 GB at that load. So the start does not wait for them either. They are copied first in the background, and the settled head stands still until then.

A start still copies the first 128 MiB before it serves, so the usual difference of one write after a crash never takes this path.

**What it costs.** An operator who moves a directory must keep the old one until the metrics say so, and no longer only until the ledger answers. Each commit waits for one more sync during the copy.
A batch that is damaged in the only copy stops the copying until it is repaired or the ledger restarts, as a store can pass over one only when it is opened.
