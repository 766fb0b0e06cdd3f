# 680. An outside test of the mirror

## The problem

[600](600-the-mirror-holds-the-logs-own-frames.md) and [601](601-notice-a-missing-copy.md) replaced the mirror, and 27 of its 32 tests. Someone who had written none of it compared the tests, and then tried an operator's bad day.
The real processes were four members with mirrors and a ledger, on loopback and under load. Each run ended with the loss of one directory, and every confirmation then had to be settled at its position.

## What broke

| what was done | what happened | cause |
|---|---|---|
| `cp -r` of an older copy over a running ledger's mirror. Then `data` was lost. | Both gauges were 0, and it was ready. **It could not start again.** | A client read the newest round, and the read repaired that record beyond the end of the short file. The file had its length back, with a hole. Any truncation would do, and so would one that raced with an append. |
| The same to a store. | The gauge was 0. The mirror alone had **1 of 9 committed bodies**, and gave **an old safety state as the current one**. | `cp` keeps the inode, log files are preallocated, and safety files have a fixed size. So no name or length changed. |
| A kill during the import, and then the loss of `data`. | Nothing was lost, but a gauge stayed at 1 in 7 runs of 8. The runbook says to wait for 0. | The gauge looked for the first log file, which neither directory had. Its batches were replacements. |
| A start with a mirror that is almost full. | It was refused for want of three files' room. | The check of room counted the spare, which is never copied. |
| A kill during a copy. | A `.next` file stayed for good. | Only a second copy of that file removed it. Pruning now does too. |

Each has a test that failed before its fix.

## How to notice an older copy

| option | verdict |
|---|---|
| Leave it to the scrubber. | It takes ten minutes, and the gauge is false meanwhile. |
| Compare the newest file's modification time around each commit. | Reasoned only. A busy writer is nearly always inside a commit, and a file system that sets the time late would cost a new file for each commit. |
| Read back every frame's header. | Reasoned only. It adds a read to each write, on disks that are limited by operations. |
| **Read three headers of the newest file a second, and the end of a finished file whose time has changed.** | Chosen. It runs in the background. |

An older copy lacks a run of frames that ends where the copy was put back. That run has the frame that was last at the previous check, or the one after it, unless the copy was both taken and put back between two checks.
That case is left to the scrubber. The manifests are now compared at each check, which replaced the check of their length. A safety file is read only when it is idle, as two writes overwrite both of its slots.

## The ledger's gauges said nothing of old damage

The fault player had lost two settled batches: a bit flipped in one directory, and the other was wiped five seconds after the start, before the scrubber got there. The episode had then been changed to spare that disk, which was weaker.
The cause was that an operator had nothing to wait for. `larkspur_ledger_unscrubbed` is 1 until both directories have been read, and the episode strikes either disk again.
Members have no such gauge, as the ledger has their settled batches.

With the same seed, `testing/faults/check.sh member-mirrors` then played 14 episodes, and lost none of 658,963 confirmations. Its members did not prune. It still fails, on 7 violations of `posted_settles`. The three that it printed came
just after the ledger's files were deleted, when G17 holds the settled head until both stores have every unsettled batch. That is now a known issue. To settle at once would let members prune a batch of which the ledger has one copy.

## What held

- The import of directories that `df182bc1` wrote, killed under load with 1,555 confirmations and 422 batches that were not settled. In 8 runs each member's `data` was kept, lost or rolled back first, and the member was killed up to three times,
  each after a drawn number of changes to its mirror. Then all lost `data`. Nothing was lost. In 4 more runs after the fixes, every gauge also reached 0.
- 66 faults in turn, with pruning: wipes, rollbacks, swapped directories, flipped bytes, `rm` and `cp` under a running member, and kills during the refill. All 9,679 confirmations settled, and no member lost its safety state.
- `rm -rf`, replacement by new files, and truncation of one directory under running members, and under a running ledger.
- The changelog's upgrade, one node at a time and under load. A mirror with too little room was refused with both figures, and `df182bc1` then started on it again. All 2,972 confirmations outlasted the loss of every `data`.
- Both cases that 601 began with.

## The tests that were replaced

Each property that users still rely on has a test at least as strict, but for one: that a start returns only once a new mirror has the bodies that a vote may rest on. The tests closed the store first, which waits for the background.
That has a test again. The rest tested how copies gave way, which is gone.

In the simulator, a member that loses `data` now merely crashes, so that fault shows nothing about mirrors. The store's tests and the system tests are the evidence.

The system tests' retention rose from 0 to 1 s, as 0 is now refused. That changes nothing, as the history bound (R18) keeps at least a greatest lifetime, which is 10 s or more there.

## What we guessed wrong

- We expected the first loss in the members. There `cp` mostly happened to be noticed by one of the four, as it truncates first, and one whole mirror was enough. Only a test of one store showed the loss.
- A test deleted `log.end` twice to wait for two checks. One check can restore it twice, as a write is tried again if its file is deleted under it.
