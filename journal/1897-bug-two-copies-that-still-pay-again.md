# 1897. Bug: two kinds of copy still pay a key again

**Found by** an independent tester. A copy paid again what a process of 0.2.0 had paid after the backup. So did a backup that had only its mark, and was restored by `cp -r`.

**Cause.** 0.2.0 chooses random salts, so nothing in the log names its keys. And the machine's note of a wallet's identity is named by the mark's time, which `cp -r` drops.

**Fix.** None. We considered one for each, and built neither. To match by payload would take one of two equal payments for the other, and `cancel` has no payload. To name the note by the path alone would give a new wallet in that place the old one's identity.

**Tests.** `test_known_issue_a_copy_misses_what_the_last_release_paid` and `test_known_issue_a_copy_of_only_the_mark_without_its_time_is_a_new_wallet`.

Both cases paid twice in 0.2.0 too.
