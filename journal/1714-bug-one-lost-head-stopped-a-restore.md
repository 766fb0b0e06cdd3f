# 1714. One lost head stopped a restore

**Found by** an independent tester. Another archive was whole.

**Cause.** It needed every archive's `head`.

**Fix.** It finds each archive's end as a writer does. It names an archive that it cannot use, and goes on while any is left.

**Test.** `a_restore_needs_no_head_and_goes_on_without_an_archive_that_is_empty`.

**Cost.** None.
