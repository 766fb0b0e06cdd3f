# 2122. Bug: a restarted member stopped pruning

**Found by** a tester's lead, after the same bug in the ledger ([1810](1810-bug-a-restarted-ledger-never-pruned-again.md)). With real processes, a member never pruned again if the archive had lost the chunk in which its log began.

**Cause.** Each start, and each epoch, checked that chunk again, though its first batches may be gone everywhere.

**Fix.** A member notes the last confirmed height in `archived-height` before it prunes, and passes over a chunk that it has confirmed and pruned in part. The ledger's rule needs no file, but would be wrong here: a member's log also begins midway after a wipe, or a filling disk.

**Test.** `a_restarted_member_prunes_on_though_the_archive_has_lost_the_chunk_in_which_it_begins`.

**Cost.** One small synced file for each chunk. The first start after an upgrade has no such file, and checks the chunk as before.
