# 2247. Bug: a restore failed on lost headers without their tree

**Found by** us, in [2105](2105-bug-a-restore-fails-on-lost-headers-without-their-tree.md), which has how it showed and its cause.

**Fix.** If the directories do not open for damage, the restore takes each run of lost headers from the archives, and opens them again. It goes from the run's end, as each header gives the digest of the one before.

**Test.** `a_restore_repairs_a_run_of_headers_without_their_tree`, which was the expected failure.

**Cost.** A restore that fails on other damage first reads all headers, and opens the directories twice.
