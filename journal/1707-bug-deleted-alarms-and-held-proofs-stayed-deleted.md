# 1707. Deleted alarms and held proofs stayed deleted

**Found by** the authors of earlier fixes ([1253](1253-what-the-fixes-to-archives-and-copies-left-open.md)). The follower had forgotten them after its next restart.

**Cause.** Each was written once.

**Fix.** Once a second, the follower writes again any that is missing, and its directory. Releasing a proof whose file is gone no longer stops the follower.

**Test.** `a_follower_writes_a_deleted_alarm_again`, `a_follower_writes_a_deleted_held_proof_again`.

**Cost.** The alarms' files stay in memory, and each file costs one `stat` a second.
