# 3254. Bug: the last copy of a batch waited for a whole one

**Found by** an independent tester, with four members and the default copies.

**Seen.** While the ledger was down, one member crashed, another caught up from bare parts, and the other two lost their disks. The first came back, and stayed `catching_up`. Settlement stopped for good. The runbook said to treat it as a lost disk, which would have destroyed the last copy of those payloads.

**Cause.** It had the next batch whole, without a certificate. Its peer had the certificate, and only ids. A member takes a certificate only with a fetched batch, and until its start is complete it asked only for whole ones. It serves nothing that is not certified, so nobody ever had one. The same held for a block that it had voted for, and not seen commit.

**Fix.** If a member seems to hold the payloads of its next batch, and f+1 requests for it have failed, it asks for bare parts (R21). It takes them if its log has that batch, or if its own block fills them all, so it owes nothing. If the block was a rival, it asks for the whole batch again.
A member that has left has no links, and takes only whole batches. So the reader of whole batches now asks for a closed epoch's blocks with any number of copies (W31), as the simulator's always did.

Asking for bare parts from the first request would also do. But a member cannot tell beforehand that its block is the certified one, and the rest of each run would have to be asked for twice.

**Cost.** No message changes. The first such batch waits for f+1 refusals.

**Tests.** `all_settles_if_the_last_copy_is_a_batch_without_its_certificate` plays it in the simulator. `bare_parts_and_the_members_own_block_make_a_whole_batch_but_a_rival_block_does_not` has the case of a block. We tried to play that too, and the story passed without the fix: with four members, a signer of the certificate survives, and has the batch in its log.
