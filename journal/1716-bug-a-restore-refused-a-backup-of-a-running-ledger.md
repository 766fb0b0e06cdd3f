# 1716. A restore refused a backup of a running ledger

**Found by** an independent tester. It did so if `headers` or `rounds` had been copied before `batches`.

**Cause.** It opened the backup as a live pair, in which every record up to the commit point must be intact.

**Fix.** It first makes the files end together. It adds the headers of the stores' later batches, goes back to the last round that has all that it covers, and saves that as the commit point. What it cuts is set aside.

**Test.** `a_restore_takes_a_backup_whose_files_were_copied_in_any_order`, for all 16 mixtures of two times.

**Cost.** None. A torn backup that is newer than the archives may need a round's transactions that nobody brings. A restore into empty directories then works.
