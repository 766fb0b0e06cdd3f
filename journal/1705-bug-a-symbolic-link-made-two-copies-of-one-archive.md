# 1705. A symbolic link made two copies of one archive

**Found by** an independent tester. A ledger started with `--archive-copies 2` and two names of one directory.

**Cause.** `canonicalize` resolves nothing of a path that does not exist yet.

**Fix.** Links are followed one by one, also those whose target is missing.

**Test.** `a_symbolic_link_makes_no_second_copy_of_a_directory_that_is_yet_to_be_made`.

**Cost.** None.
