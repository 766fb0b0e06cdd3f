# 2380. Bug: a follower pruned on old looks

**Found by** an independent tester of [2284](2284-bug-old-looks-confirmed-chunks-behind-a-missing-one.md). Release 0.2.0 has it too.

**Seen.** A follower waited at a chunk that it could not repair. The archive then lost the next three. Once the first was mended, the follower pruned all four, and said `pruned` of settled payments.

**Cause.** That of 2284, which had changed only members and the ledger. Three finished read-backs waited for as long as the one before them.

**Fix.** Once a chunk that took more than one look is confirmed, the follower reads those behind it again.

**Test.** `what_was_read_back_behind_a_missing_chunk_is_read_back_again`.

**Cost.** After each such chunk, a pause of one poll, and up to three more chunks are read.
