# 760. Derive on another thread, before the verdict

**The problem.** The replica's task derived each batch, hashed its tree and indexed its ids: 1.1 to 1.9 µs a transaction in a prototype, with every vote waiting behind that.
Forking and joining inside the task had stopped at about 700,000 a second, as the task still waited. With a deriving and an indexing thread, the same prototype carried over 900,000. It verified only a part of its signatures.

**What we built.** `Safety` hands out *jobs*, which own all that they read. Their results come back as events, so the simulator and the fuzzer delay them, reorder them and crash between them.

| question | options | choice |
|---|---|---|
| When to derive | After the verdicts, as before. They come with the votes, so the header would just miss the order vote's sync, and the early share would need its own. Or at the vote, assuming that every lane is good. | At the vote. A *draft* counts only once the verdict is the one that it assumed. A forged signature costs the drafts after it, and its lane is then barred. |
| When to index | After appending, as the prototype did: certifying, adopting and forgetting ids must each wait for it. Or before. | Before. The store's contract stays, and a repeated id still halts the member before its final share. |
| Which results count | By the block's id, as the prototype did. But a job may read the index while that takes the same batch from a peer, and then finds only duplicates. | Only if the chain still ends where the job began, and the job is of this start. |

A check of 2,048 signatures or more is split over up to three quarters of the cores. Batches from peers are still indexed on the replica's task.

**What it found.** New timing exposed an old hole. A member that had joined by lost disks said that it was in sync a few milliseconds before an early certificate's batch was certified (R5).

**Not measured.** This change has not been timed alone against its parent. With it, in the runs of four members in [761](761-sign-the-load-from-tables.md), the stage `derivation` took under 0.5 ms at the median,
the deriving thread at most 0.08 cores, and the busiest of the replica's threads a third of one.
