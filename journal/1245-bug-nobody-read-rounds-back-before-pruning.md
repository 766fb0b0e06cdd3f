# 1245. Nobody read rounds back before pruning

**Found by** independent testers. With one flipped bit in an archived round, every node pruned, and `ledger restore` later stopped at that round. Nodes also pruned while the follower got no rounds at all.

**Cause.** The follower's read-back and the others' check looked only at a chunk's own objects.

**Fix.** A chunk counts as archived only with the rounds that it absorbs (X4, X10). The follower writes a bad one again. It counts a failure while the ledger withholds a round, and `LarkspurArchiveRoundsBehind` fires.

Waiting for the round that *settles* a chunk was rejected. That is archived only after up to 32 more batches, which members with full disks could never make. It can be rebuilt from `headers/`, and the batch that absorbs it stays until it is archived.

**Tests.** `a_chunk_counts_as_archived_only_with_the_rounds_that_it_absorbs`, `a_chunk_is_not_pruned_until_the_rounds_that_it_absorbs_have_been_read_back`.

**Cost.** Every node reads each round. A follower that cannot get rounds now stops everybody's pruning, and so does a round that is lost together with the headers that it settles.
