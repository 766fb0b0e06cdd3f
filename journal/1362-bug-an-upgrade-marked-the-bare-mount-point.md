# 1362. An upgrade marked the bare mount point

**Found by** an independent tester. The first start after 0.2.0 came before the archive's volume was mounted. Nodes pruned by a new archive below the mount point, as in [1248](1248-bug-an-unmounted-archive-was-made-anew.md), and the follower then refused the true volume.

**Cause.** With no record of a marker, or one of another path, it marked whatever it found.

**Fix.** A follower that starts with a log marks only a directory that has `headers/`. Otherwise it waits for the volume, or for the operator to create `mounted`.

It goes by the log at its start. The log at the time of the check would race with a new follower's first batch.

**Test.** `a_follower_with_a_log_marks_only_a_directory_that_holds_an_archive`.

**Cost.** To give an existing follower a new directory, an operator must create that file. 0.2.0 left no record of whether it had an archive, so the two cases look alike.
