# 3363. Bug: one damaged file stopped `reanchor`

**Found by** an independent tester. With one altered receipt in a directory, `reanchor` exited with 3 and wrote nothing for the true ones.

**Cause.** The first file that could not be read, or whose new receipt did not verify, ended the run.

**Fix.** Such a file is named with its reason and listed as unproved. The others are written, and the command exits with 5.

**Test.** `reanchor_proves_the_other_files_although_one_is_damaged`.

**Cost.** None.
