# 2224. Bug: all members pruned a chunk that a store showed once

**Found by** `tools/archive-faults.py` ([2160](2160-three-eased-fault-tests-are-strict-again.md)). The store showed a rewritten chunk whole for a moment before it rotted, and all four members pruned it.

**Cause.** A node looked twice only after a miss. A chunk is due for all at about the same time, so one short window satisfied all that verify it. A leaver never looked twice.

**Fix.** Every chunk must be found twice in a row, a second apart, and a leaver reads its chunks in two passes. Up to 64 chunks wait for their second look together, or pruning would be limited to four chunks a second. As before, four are read at once.

**Tests.** `a_chunk_that_a_store_shows_only_once_is_not_pruned`, `a_leaver_is_not_released_by_a_chunk_that_a_store_shows_only_once`. The run that showed it was a race, and was not repeated.

**Cost.** Members, the stand-in and leavers read twice as much from archives. Pruning and a release come a second later, and a backlog is confirmed at no more than 2,048 batches a second.

**The limit.** A store that shows a chunk at both looks and then loses it is like one that loses it a day later. No number of looks helps there, and `archive_copies` does.
