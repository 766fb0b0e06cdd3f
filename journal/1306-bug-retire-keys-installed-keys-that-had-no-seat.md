# 1306. Bug: `retire-keys` installed keys that had no seat

**Seen.** One independent tester suspected it, and another showed it. An abandoned rotation had left `member.key.next`, and the operator then rotated into a secrets manager. `retire-keys` renamed the stale file over the key,
and said to back that up as the new keys.

**Cause.** `next_key_command` hides the file when the keys are read, so the seat was checked for the command's keys. But only `key_command` kept the file from being renamed.

**Fix.** The file is renamed only if neither setting is a command, which is when its keys are the ones that were checked.

**Cost.** None.

**Test.** `retiring_keys_never_puts_a_stale_file_in_their_place`. Without the fix, the key file is replaced.
