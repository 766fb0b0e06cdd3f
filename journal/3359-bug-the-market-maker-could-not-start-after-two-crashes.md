# 3359. Bug: the market maker could not start after two crashes

**Found by** an independent tester. The example skipped a torn last line of its outbox, and then appended to it. After a second crash, no start could read the file.

**Fix.** Opening the outbox cuts the torn line off. That needs no free space, unlike writing the file anew, and a full disk is what tears a line. It also syncs the directory, which a killed run may not have done.

**Test.** `test_the_outbox_takes_more_quotes_after_a_write_was_cut_anywhere`.

**Cost.** One sync at the start.
