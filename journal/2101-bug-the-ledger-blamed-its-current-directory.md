# 2101. Bug: the ledger blamed its current directory

**Found by** an independent tester ([1989](1989-bug-a-deleted-run-note-was-not-noticed.md)).

**How it showed.** After a restore into empty directories, an earlier copy came back as `--data`. The start said to move the mirror's files away, and only those had the later rounds.

**Cause.** The restore draws a new id. The labels then tied, and `--data` won.

**Fix.** If each directory has its own id, the start compares what they hold. It names a whole directory, and only one whose rounds and slots the other has. Of two equal ones it keeps one that is marked as an old copy. Otherwise it says that they have diverged.

| option (by reading) | verdict |
|---|---|
| Always keep the restored one. | The original may be a volume that was only unmounted, and have receipts that no archive has. |
| Derive the id from the key. | The directories of 0.2.0 have random ones. |
| Replace the older one at once. | It may lie under the mount point of the true one, and a start destroys nothing (G20). |

**Tests.** `a_copy_from_before_a_restore_does_not_displace_the_current_directory` and `a_directory_from_before_a_restore_is_not_blamed_if_only_it_has_a_slot`.

**Cost.** None. The operator still moves the directory.
