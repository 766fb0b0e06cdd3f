# 1562. Bugs: a pruning ledger ran out of room

**Found by** independent testers.

## A backlog that was larger than the disk never settled

**Cause.** The ledger pruned by the members' bound, which moves only when a round is absorbed. A backlog lies in one segment.

**Fix.** It prunes by the settled log's time (G28). The old bound also protected the ids that an unabsorbed round may repeat, so the indexes keep those without their batches. A look-up of such an id says `pruned`, and never gives the void slot.
We did not take the committee's word for such a void, as a Byzantine quorum could then drop a forced transaction.

**Tests.** `a_backlog_that_is_larger_than_a_pruning_ledgers_disk_settles` and `a_slot_is_void_though_the_batch_of_its_transaction_has_been_pruned`.

**Cost.** The disk still needs room for one lifetime of batches, and for the ids of the whole backlog. If both indexes are lost during such a backlog, and a transaction in it was also forced, the ledger refuses that void until it is restored from its archive.

## An old directory needed room for two stores

**Cause.** A start set the old store aside, and copied the other beside it. **Fix.** It deletes it, as the other directory has pruned all of it, which takes the archives' word.
**Test.** `an_old_directory_of_a_pruning_ledger_needs_no_room_for_two_stores`. **Cost.** One spare copy of archived batches.
