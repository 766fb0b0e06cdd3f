# 2284. Bug: old looks confirmed the chunks behind a missing one

**Found by** an independent tester of [2224](2224-bug-all-members-pruned-what-a-store-showed-once.md), which made it far worse.

**Seen.** An archive lost its oldest chunk, so members waited. It then lost the later ones too. When the first was put back, all four members pruned 35 chunks, of which the archive had one.

**Cause.** Later chunks passed their looks meanwhile, and those results waited for as long as the first was missing. Up to 3 could wait before 2224, and 63 after it.

**Fix.** Once a chunk that was missed is confirmed, the node forgets all that it found behind it, and looks again.

**Test.** `what_was_found_behind_a_missing_chunk_is_looked_for_again`.

**Cost.** After each such chunk, up to 63 are read again, and the next is confirmed a second later.
