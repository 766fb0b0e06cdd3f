# A restore that was repeated filled the ledger's disks

**Who found it.** An independent tester.

**How it showed.** `ledger restore` was interrupted once. The second run pruned nothing, filled a disk, and left directories on which neither it nor the ledger could start.

**The cause.** Without `--archive-copies`, it pruned only directories that it found empty, as a backup may hold what too few archives have. After an interruption they were not empty. It also bypassed the ledger's check of the room.

**The fix.** It prunes any directories once a disk is short, and then only what every archive has, unless it is told the number of copies. The ledger's one writer checks the room for every batch, and the restore waits when that refuses (W32). It takes `--min-free-disk-mib`, as the ledger does.

A note that the restore began empty would have mended only this case. It would not help a restore onto a backup, or one that 0.3.0 had begun.

**What it cost.** A restore that cannot make room waits, with a warning every 10 s that names the flags. It used to fail.

**The tests.** `a_restore_that_is_short_of_disk_prunes_directories_that_it_did_not_find_empty` and `a_restore_waits_for_room`.
