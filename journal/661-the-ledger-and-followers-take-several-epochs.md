# 661. The ledger and followers take several epochs

## The problem

Both checked every batch against one committee. They must follow a change before members can make one, and they prune, so the closing batches do not stay.

## Where the closing proofs are kept

| option | why not, or why |
|---|---|
| Never prune a closing batch | The store prunes whole files, and a follower that starts late never has the batch. |
| In the store's manifest | A new format for members too, who do not need it yet. |
| **A file of their own, in the format of `larkspur epoch fetch`** | Chosen. A directory without it has one epoch, so old ones open unchanged. It verifies itself, and an operator can fetch a lost one. |

It is synced before the closing batch is written. Otherwise a crash could leave a log whose next batch nothing on the disk can verify.

## A post that overtakes the closing batch

Its certificate cannot be checked yet. The ledger could hold it until the committee is known, but then anyone could fill its memory with batches that name a later epoch.
It answers `gap` at once, and the poster tries again.

## What is left

Evidence names members of one committee. A follower that finds a conflict between two epochs raises the alarm, keeps both proofs, and names nobody.
