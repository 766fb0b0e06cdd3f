# 843. Bug: an old disk with rotated keys would not start

**Seen.** A test restored a member's disk from before a rotation, after the old keys had been erased. The member exited.

**Cause.** By its disk, it had taken part in an epoch in which its keys had no seat. We took that for lost keys. An old disk looks the same until the next closing proof arrives.

**Fix.** The member logs the doubt, and waits for closing proofs (N10, N12). Its log does not grow meanwhile.

**Test.** `disks_that_are_old_empty_or_without_closing_proofs_find_the_newest_epoch_without_the_ledger`.
