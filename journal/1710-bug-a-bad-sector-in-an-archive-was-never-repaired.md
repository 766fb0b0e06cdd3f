# 1710. A bad sector in an archive was never repaired

**Found by** an independent tester. In a chunk it stopped pruning, and in `head` all archiving.

**Cause.** A failed read counted as an outage of the store.

**Fix.** A file that opens, and fails three reads in a row with EIO, is damaged. So a writer replaces it, and `verify` reports it and goes on.

**Test.** `a_bad_sector_is_reported_as_damage_and_repaired`.

**Cost.** An unreadable object is replaced without being compared.
