# 421. A start that was stopped looked like damage

**How it showed.** In an independent tester's runs with only power cuts, wipes and rollbacks, `larkspur_disk_damage_total` rose on four members. The log called `safety.1` stale.

**Cause.** A start replaces `safety.0` and then `safety.1`, and skips a sequence number. If it was stopped in between, the second file seemed to have missed a completed write. The state was right, and the alarm false.

**Fix.** An older second file is not reported while the first holds only what a start wrote. Which state a start takes is unchanged (W2). A file that has missed a write of the running store is still reported, as its disk has gone back.

**Test.** `a_start_that_is_stopped_between_the_two_files_leaves_no_damage` fails without the fix. We did not repeat the tester's long run, so another cause is not ruled out.

**Cost.** A mirror that goes back before the member has saved anything since its start is repaired without a report.
