# 2125. Bug: an archive without its first chunk started no follower while the ledger was down

**Found by** earlier work on followers, which left it as a known issue.

**Cause.** Such a follower needs `--skip-history`, which took its start only from the ledger.

**Fix.** After 10 s without an answer, a follower with `--read-archive` begins at the last batch that the archive's rounds settle, or after the last chunk since then that does not verify. The ledger's answer still wins if it comes first.

**Test.** `an_archive_without_its_first_chunk_starts_a_follower_by_itself`, which was the expected failure.

**Cost.** With an archive that is far behind, the follower reads more than it would have by the ledger.
