# 1661. Bug: a member with a `key_command` could not join again

**Seen.** An independent tester ran `setup join --empty-disk`, the runbook's step for a lost disk. It failed for want of `member.key`.

**Cause.** It read that file before the configuration. **Fix.** If there is a configuration, it loads the keys as the member does. **Cost.** None.

**Test.** `a_member_whose_keys_come_from_a_command_can_join_again`.
