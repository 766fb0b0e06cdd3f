# 1150. Two slow recoveries

An outside check ([1061](1061-an-outside-check-of-archives-and-ethereum.md)) found two recoveries slow. One was waste, and the other is by design.

## The ledger's refill

A running ledger that lost one directory's files took 61 s to copy 600 MB back. Until then it has one copy.

Each lost batch becomes a file of its own (W11), which took two syncs, one after another. Each also woke the store's maintenance, which saved the manifest with four more.
We had missed that second cost by reading: its thread used as much system time as the repair's, 5.5 s against 5.1 s.

To measure it, four members took 8,000 a second for 110 s, which made 3,384 batches of 323 MiB. We started the ledger alone on a copy of its directories, deleted one directory's files,
and timed `larkspur_ledger_damaged_batches` back to 0. That includes up to a second to notice. The builds were for development, and ran alternately on three cores, beside other tests and on a shared disk.

| option | seconds |
|---|---|
| One batch at a time | 12.7, 12.7, 10.6 |
| **Up to 32 batches or 16 MiB at a time**, each written by its own thread, and one wake-up for the group | 7.7, 5.9, 6.7 |
| Write all the files, and then call `syncfs` | Not built. It waits for every other writer on that file system. |
| Append to a new log, as a start does with an empty directory | Not built. A running store cannot put batches below its newest. |

A release build of the old code took 10.0 s, and 39.4 s a few minutes later, so the disk's other users matter more than the build. We did not time the two halves of the change apart.
Each file is still synced, renamed and synced again before the batch counts as repaired, so nothing changes for a crash. A start fills holes in the same groups.

**A wrong guess.** We first quoted the old rate as 12 MB/s, and feared that a log at 40,000 a second would outgrow it. But new batches go to both directories, so only what was lost needs a copy.
The refill is still far below the disk's speed, and leaves a file for each batch.

## A wiped member's return

At 12,000 a second, a wiped member took 25 to 75 s to vote again, where the list of promises seemed to say one term. It may sign only once its nonce is in its *own* log (R3).
That log starts a greatest lifetime back (R18), five minutes by default, or the member could give a transaction a second position. The term counts from there.

We wiped one member twice in the run above, with a release build:

| batches in the log | until it had caught up | from then until it was ready |
|---|---|---|
| 995 | 3.1 s | 2.0 s |
| 2,521 | 8.5 s | 0.2 s |

So it is the fetch that grows with the log. The runbook and D50 now say that the term begins once the member has caught up.
