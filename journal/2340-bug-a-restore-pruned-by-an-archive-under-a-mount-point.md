# 2340. Bug: a restore pruned by an archive under a mount point

**Found by** an independent tester, by reading ([2290](2290-leads-and-a-review-of-the-fixes-from-2100-on.md)).

**How it showed.** A ledger had noted its archive, and rightly kept its batches when another stood in that place. `ledger restore --archive-copies 1` on the same directories pruned them by that other one.

**Cause.** [2121](2121-bug-nodes-pruned-by-an-archive-under-a-mount-point.md) gave the note of X15 to the archives that `larkspur ledger` opens. The restore opened its own, without it.

**Fix.** Both commands open archives with one function. A restore still reads from any archive, as it verifies what it takes.

**Test.** `a_restore_does_not_prune_a_backup_by_another_archive_than_its_ledger_has_seen`, on real processes. A restore prunes only while it runs, so a named pipe in the place of a later chunk holds it.

**Cost.** After an archive was replaced on purpose, a restore prunes nothing until `mounted` is emptied, and logs that.

**Not covered.** The note goes by the archive's path. Empty directories, or a restore that names another path, have none, which is the known issue of nodes that never saw an archive.
