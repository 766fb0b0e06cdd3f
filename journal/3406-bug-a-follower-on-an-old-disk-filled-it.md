# A follower that wrote an archive filled an old disk, and stayed down

**Who found it.** An independent tester.

**How it showed.** It came back on an old copy of its directory, fetched the whole log since then, and pruned nothing. The same followed from an empty directory and an archive that was mounted late.

**The cause.** It began to read chunks back only once its log had reached the archive's end, and it prunes only what it has read back.

**The fix.** It reads chunks back from the start. A chunk is read back only once the ledger has settled it, so one that is written again on the way cannot be of another chain. New chunks still wait until the archive's end has been compared with the log (X2). The log also waits for room: see [3407](3407-bug-the-follower-of-a-new-archive-filled-its-disk.md).

**What it cost.** Nothing.

**The tests.** `a_follower_on_an_old_disk_prunes_before_it_has_reached_its_archives_end`.
