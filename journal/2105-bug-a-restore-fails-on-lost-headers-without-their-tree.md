# 2105. Bug: a restore fails on lost headers without their tree

**Found by** following a tester's lead in entry 2098, that a damaged header at a pruned height of a backup was not repaired.

**How it showed.** We damaged one or four headers in both directories, at six places. A restore repaired them all, unless four were damaged and `header-tree` was gone too. It then failed.

**Cause,** by reading. Opening the directories rebuilds the tree, and comes before any repair from an archive. The next header gives the digest of only one lost header.

**Not fixed,** and no fix was tried. The restore would have to repair headers before it opens the directories.

**Tests.** `a_restore_repairs_the_headers_of_pruned_batches` and `known_issue_a_restore_repairs_no_run_of_headers_without_their_tree`.
