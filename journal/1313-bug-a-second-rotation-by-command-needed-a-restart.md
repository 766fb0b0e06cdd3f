# 1313. Bug: a second rotation by `key_command` needed a restart

**Seen.** An independent tester rotated keys in a secrets manager twice, by the manual. The second `epoch sign` was refused.

**Cause.** A reload took `next_key_command` and not `key_command`. So the member went on running the command for the secret that had been deleted, and that failure hid the new keys.

**Fix.** Both are reloaded.

**Cost.** None. A member only adds to the keys that it holds, so a wrong command cannot take its seat away.

**Test.** `a_second_rotation_by_key_command_needs_no_restart`, which was first an expected failure.
