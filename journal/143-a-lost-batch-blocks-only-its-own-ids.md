# A lost batch blocks only its own ids

## The problem

If a start could not read one batch's ids, every claim failed until that batch was repaired. That suits a member, whose
peers have the batch. But the ledger keeps batches that every member has pruned. One zeroed block in such a batch stopped
its posts and its forcing for good, which breaks P2 and P8. A second attack on the storage reproduced that three times.

## Options

These were weighed on paper.

| option | verdict |
|---|---|
| Keep the ids twice, or recompute them. | They are recomputed already, but one block can take the transactions too. |
| Bound the lost ids' expiry by the log time and the greatest lifetime. | The ledger does not enforce that bound, so a Byzantine quorum could get a settled transaction proved dead. |
| Fail only for ids that expire as early as the batch's, and flush nothing meanwhile. | The ledger's memory would grow for ever. |
| **The same, and keep that batch's ids out of runs.** | Chosen (W8). |

A member prunes a batch only once its ids have expired, so no new transaction can be among them. The batch's reference
has its last expiry. One block can take the reference too, so each certificate's reference now has the latest expiry before it.

## What we tried

All runs had four members as real processes, on a machine that was busy with other work. In the random runs, clients recorded
every answer, and `larkspur check` and `fate` judged the record.

| attack | before the fixes | after them |
|---|---|---|
| The earlier reproductions: ten on storage, and four hazards to clients. | None succeeded, but see below for an empty directory and for the floor. | The same. |
| One zeroed block in a pruned batch at the ledger, with and without its reference. | Both stopped it. | Neither did. |
| A start of a damaged member, follower or ledger fails one call, fails four, is killed, or finds the disk full, at each call in turn. The next start must give the same answers, and have set aside what it replaced. | 3,137 starts, no fault. | 3,047 starts, no fault. |
| At 1,000 transactions a second: a power loss with torn writes, and a stale, foreign, cut, deleted or corrupt file or page in a member, a follower and the ledger at once; a crash during the repair; passing errors in any call; a full disk. Members keep batches for 600 s. | 37 rounds, no fault. | 102 rounds, no fault. |
| The same, but members prune after 1 s. | The ledger stopped in round 8. | 86 rounds in three runs, each of which ended early; see below. |
| The earlier random disk faults. | | 53 rounds, no fault. |

In the random runs that finished, 770,704 confirmed transactions settled at their positions. Of 2,279 saved transactions, some
forced and some committee-only, 655 were proved dead, and none of those had been acknowledged. No safety state was lost.

Reading the code found three more flaws, each now fixed:

- The CLI emptied a file before replacing it. Since a pre-confirmation stands for the saved transaction, that could be the only copy.
- A start deleted any log file with a pruned number, even another store's.
- After a failed sync, Linux may serve bytes that it will never write. A restarted ledger would have acknowledged them. It now writes
  them again. The test shows the write; we did not reproduce the kernel's behaviour.

## What it left open

All but the third were fixed later, in [167](167-keep-the-last-expiry-with-the-header.md) and [168](168-sign-only-from-the-directory-that-set-up-made.md).

- One run lost the ledger's whole newest log file, whose first batches the members had pruned. The store could not skip heights, so
  posts and forcing stopped. With the default retention it takes a network quiet enough that this file spans an hour.
- A later attack, of 152 rounds, found no false death and no second position. But with a retention of 1 s it zeroed two blocks, which held the references of a pruned batch and of
  a later one with a long-lived transaction. The bound on the first one's expiry then included the second's, and the ledger took no further post.
- In one run, a follower set its damaged log aside and read again from the first batch. It stopped at a batch that nobody had any more.
- A ledger that was started on an empty directory signed its rounds anew.

## What we got wrong

- The third of those runs ended by a mistake in the attack. A follower stopped late for a full disk, as it should, and was not restarted.
- The floor attack seemed to stop the committee again. Its wait for the old floor never ended, so it damaged three members while they ran.
  That stalled the two members that lacked the batch, and is now a stated limit. With the members stopped first, the committee went on.
