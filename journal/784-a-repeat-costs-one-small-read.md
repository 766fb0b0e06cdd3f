# 784: A repeat costs one small read

**Problem.** A repeat of a transaction over 2 s old made its member read and hash the whole batch, after waiting for the lane's credit and a check of its signature. The member waited 8 s for its disk and then said `pending`,
which the Rust SDK took for a full member. On 31 machines repeats waited 27 s, and some ended with no answer.

**Options for the proof.**

1. Keep trees in memory. A prototype answered in 61/131 ms, but 128 MiB hold two million transactions of the twelve million in a lifetime, and a restart empties it.
2. Keep the upper levels in memory, and hash a few transactions from the log. A restart would have to read 4.5 GB to make those again.
3. Put trees in the log's frames. They would be synced, mirrored and kept for the whole retention, and the format would change.
4. **Files of their own, in pieces that are complete in themselves (W25). Chosen.** A piece has 64 leaves, the path above them and the certificate. Memory has only one row for each batch.
   Nothing is synced, and a miss makes the tree again, so old directories, power cuts and damage are one case.

**Options for a slow disk.** The plan was for the SDKs to count `pending`, to ask f+1 members in parallel, and to give repeats a window of their own. But `pending` also means that a certificate is still to come, when a client must not give up ([521](521-a-stall-made-clients-give-up-on-a-proof.md)),
and no SDK can tell a repeat from a new transaction. `already_sequenced` already says what is true here. All three SDKs end a submission on f+1 of those, with an outcome that says that it has a position, and none takes it for a full member.
So the member says that, after 3 s, or at once if the stream has waited for a second already. No SDK needed a new rule.

One change to the Rust SDK remains. A transaction that was with a member that died cannot be refused, and newer ones took each free place while it was parked. In the router's model it waited 2,958 ms, and now 1,190.

**Numbers.** Four real members on 16 idle cores, `continent`, three runs each in turn. One client sends 40,000 new transactions a second. Another repeats 40,000 a second, from 1 to 20 s old, in runs of 200.

| | before | after |
|---|---|---|
| repeats, p50/p99 in ms | 2,404/7,151, 2,548/7,906, 2,312/7,080 | 56/78 in each run |
| new transactions | 143/193, 145/195, 142/191 | 142/193, 146/196, 145/195 |
| CPU for each new transaction, µs | 47 to 50 | 34 to 35 |

**What is left.** A client verifies one certificate for each batch, which takes about a millisecond, so repeats that are scattered over many batches are limited by its own CPU.
A look-up still reads the whole batch, as it returns the transaction. Reads were from the page cache.
