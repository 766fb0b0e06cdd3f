# 1813. Bug: a restore waited for a hung archive at each round

**Found by** an independent tester. The first of two archives stopped answering, and the restore then took one round in 400 s.

**Cause.** A restore had its own way to ask archives: in a fixed order, one at a time, with no memory.

**Fix.** It asks through the fetcher that every node uses, a chunk at a time. So it asks the next archive after 400 ms, and the slow one goes last. For unsettled batches it still compares all archives, but drops one that takes 5 s longer than another.

It keeps its own loop over rounds, and this added more lines than it deleted. The running ledger's loop has only codes, while a restore must name the object that is lost, and tell lost batches from lost headers.

**Test.** `a_restore_goes_on_from_the_second_archive_when_the_first_begins_to_hang`.

**Cost.** A slow read is made twice. An archive that hangs from the start still costs one timeout, and so does each object that the others lack.
