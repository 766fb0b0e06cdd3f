# A failed read erased a member's backup

**Found by** an independent tester.

**How it showed.** After a passing read error at its start, a member overwrote its intact `ledger-backup`, and logged nothing.

**Cause.** Any failed read counted as an empty file. A failed read of `ledger-seen` did the same, as the backup keeps only what that covers.

**Fix.** The member logs the error, keeps the file as `ledger-backup.unread`, and reads it again at each call to the ledger until that works. If `ledger-seen` cannot be read, it keeps its whole backup.
Failing the start would have been simpler, but a bad sector in a file that only backs up the ledger would then keep a member down.

**Test.** `a_file_that_cannot_be_read_at_a_start_is_kept_until_it_can`.

**Cost.** While the file stays unreadable, each call makes one failed read. Only one such file is kept at a time.
