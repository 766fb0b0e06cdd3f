# 2225. Bug: two halves of a chunk were not put together

**Found by** earlier work on archives, which left it as a known issue. If one archive had lost a chunk's `batches/` and the other its `headers/`, nobody could read or repair that chunk.

**Cause.** Each archive was read by itself, and the bodies cannot be split without the lengths in `headers/`.

**Fix.** Every writer makes the same `batches/`, so any archive's headers fit it. An archive that has only the bodies now takes the headers from the reader's other archives (X16). That is in the one function through which members, followers, the ledger and a restore read batches.
What comes out is verified as before. Pruning still counts only whole copies.

**Tests.** `two_archives_that_each_lack_half_of_a_chunk_give_it_together`, `two_archives_that_each_lack_half_of_a_chunk_repair_each_other`. No test restores a ledger from such halves.

**Cost.** One more request for a chunk whose headers are missing, if there is another archive.
