# 2287. Bug: a backup without keys counts as unused

**Found by** an independent tester of 2320, in Python and TypeScript. By its code, Rust does the same.

**Seen.** A wallet's finished keys were deleted, as the guide allows, and it was backed up. After a restore, another sender paid a key again. That is the bug of 2201, in one more case that 2320 opened again.

**Cause.** A copy counts as never used if it has no attempt.

**Not fixed.** A `tally` that is not empty could show use. But a till that was marked by hand takes its tally's length from the machine's note, so that would bring back half of 2320.

**Test.** `known_issue_a_backup_without_keys_misses_another_senders_payments`.
