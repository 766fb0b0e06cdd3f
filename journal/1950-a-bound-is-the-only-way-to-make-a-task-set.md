# 1950. A bound is the only way to make a set of tasks

**Found by** a review: [the list of bounds](1423-audit-of-bounds.md) left rows 7 to 10 open, and a catch-up that could hold 2.25 GiB.

**Fix.** `larkspur_api::tasks::Tasks` takes its limit when it is made, and Clippy forbids `JoinSet` everywhere else but in tests. A lone `tokio::spawn` is not covered, nor are futures that one task polls.

| what | now | at the bound | test |
|---|---|---|---|
| A task for each early batch (row 7) | 32 | The final batch answers its clients. | Only that of `Tasks` |
| `look_in_log` (row 8) | 1 | Skipped until the next time | The same |
| A member's calls for closing proofs, and a feed's polls | 64 and 128 | Skipped | The same |
| The output of a program that supplies keys (row 9) | 1 MiB | An error | `a_program_cannot_fill_the_memory_with_its_output` |
| Batches that wait their turn in a catch-up | 512 MiB, and one batch | Later ones are dropped, and not asked for. | `a_peer_that_withholds_the_first_batch_cannot_make_the_rest_fill_the_memory` |

**Left as they are.** The promise is that no client or peer can take unbounded memory, and none can make these grow.

- Published batches that wait for the gateway (row 7). It does a look-up and a small unsynced write for each transaction, on the disk whose syncs the replica waits for. Only a fault that stops that one thread would make them grow. We have not seen one, and have no test.
- A thread for each pipe that the children of the operator's own program keep open (row 9), which is one or two for each run.
- A client's broken streams, at 8 bytes each (row 10). A program may name a stream's number again at any time, so forgetting one would let a transaction follow a gap.

**Cost.** A member that catches up on batches of over 3.5 MiB reads less far ahead of a late one.
