# 2350. Bug: a follower that was killed before it had looked at its archive never archived

**Found by** a review of [2289](2289-bug-a-follower-that-was-killed-at-its-first-start-never-archived.md), which left this case open.

**Seen.** A follower stored batches at its first start, and was stopped before its archiver had run. From then on it said that `mounted` was missing.
Tests that kill the follower just after its start were open to that.

**Cause.** The archiver wrote the record of a first start, in a task that ran beside the one that stores batches. A log without a record counts as one of release 0.2.0, which has an archive already.

**Fix.** The follower writes the empty record as it opens its directory, before it can store a batch. That does not touch the archive's volume, which may hang.

**Test.** `so_does_one_that_stored_batches_before_it_had_seen_the_archives_directory`.

**Cost.** Two more syncs before a first start serves. A follower that never saw its volume in its first run decides at its next start as a wiped one does: it begins an archive in an empty place if the first batch is to be had.
