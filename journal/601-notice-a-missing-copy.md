# 601. A running node notices that a copy is missing

## The problem

Two outside tests of `df182bc1` lost data with one fault at a time:

- A running ledger's `data/forced` was deleted. It went on writing to the open file, which had no name, and said that it was ready. Its scrubber read through the same descriptor, so it
  found nothing in ten minutes either. After the loss of the other directory, the ledger could not start.
- Members' mirrors were emptied one by one, each after `larkspur_unmirrored_batches` was 0. The gauge came from memory, so it stayed 0, and nothing was copied again. When all lost `data`, a confirmation was lost.

The kind is wider: manifests were checked every ten minutes, safety files and the newest log file only at the next write, and `log.end`, `openings`, `last-certificate` and `catching-up` never.

## Options

| option | verdict |
|---|---|
| Scrub faster. | Reasoned only. A pass over a large log takes hours, and a scrubber that reads an open descriptor cannot see a lost name. |
| `inotify`. | Reasoned only. It can overflow, and misses changes on a network file system, so it would need a poll behind it anyway. |
| Stop the process, and let the next start repair. | Reasoned only. It needs no new repair code, but turns one lost copy into an outage, and one careless script into a halt of the committee. |
| **Poll the name and length of every file.** | Chosen. |

The poll reads no data. Its pause is a second, plus a second for every 10,000 files, so its share of a core is bounded. A log file is missing if its copies differ in length, which needs no memory of
earlier polls, so a deletion just after a repair is seen too. An open file is missing if its path no longer leads to its inode, which also catches a rename. The old test, a link count of 0, did not.

The ledger also checks before each append, and restores first, so no receipt rests on one copy. It copies from its own open descriptor, which still has the data even if both names are gone.

## What we guessed wrong

- The poll first took the writer's lock. That lock is not fair, so a writer that commits back to back could have kept the whole maintenance, pruning included, waiting for ever. The poll now only tries the lock, and a busy writer does the check itself.
- The writer first left a deleted newest file and had it copied without saying so. The data was safe, but the operator learnt nothing. A test that waited for the report found that.
- A gauge that was a second stale seemed harmless. But a commit could come across an emptied mirror first, and have the log copied before the poll had seen that the manifests were gone. The gauge said 0, the test took every `data` away
  within that second, and the committee stopped for good. Each read of the gauge now checks the small files and the first and last log file itself.
- The fault player's episodes took a gauge of 0 to mean that the ledger's other disk could go. But it counts only known damage. Bits flipped in two old batches, the other disk was wiped before the scrubber had reached them, and both batches were lost
  (seed 744644416). No gauge says when a scrub is complete, so the episodes now keep to a damaged disk of the ledger until they have emptied it.
- With that change the same seed lost nothing in 20 episodes, but the audit reported `posted_settles` 32 times: a running ledger that has lost one store's files settles nothing until it has copied the unsettled batches back (G17). That is open.

## Left alone

`ledger-backup` is read only up to its first damage, as the old mirror's blocks were. But a member then asks the ledger for the rest again, so that alone loses nothing.
