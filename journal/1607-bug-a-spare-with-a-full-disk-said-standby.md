# 1607. Bug: a spare with a full disk said standby

**Found by** an independent tester.

**Seen.** A spare with less than `min_free_disk_mib` free said `standby`, was seated, and refused every transaction.

**Cause.** Only the driver of a seated member read the disk's flag.

**Fix.** The flag is part of the member's status. A spare shows it at `/readyz`, and objects when a plan is signed and when it is submitted.
A seated member with a full disk may still accept a plan, as that plan may be the cure.

**Test.** `a_spare_that_is_short_of_disk_says_so_and_accepts_no_plan` was the known issue.

**Cost.** None.
