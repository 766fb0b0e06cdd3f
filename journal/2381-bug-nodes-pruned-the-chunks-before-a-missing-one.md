# 2381. Bug: nodes pruned the chunks before a missing one on old looks

**Found by** an independent tester of [2284](2284-bug-old-looks-confirmed-chunks-behind-a-missing-one.md). Release 0.2.0 has it too.

**Seen.** The archive lacked chunk 5, so all members and the ledger waited. It then lost chunks 0 to 4, which they all still had. When chunk 5 was put back, they pruned those too, and settled batches were gone for good.

**Cause.** A store prunes whole files. Chunks 0 to 4 were confirmed at once, but shared their file with chunk 5, so their looks grew old while it was missing.

**Fix.** A chunk that was missed for 10 s is not confirmed when it returns. The node first looks again for all that it still keeps, and so does a follower.
The gate now reads the start of the log itself, which replaced the member's own way to notice that its store had overtaken it.

A second tester found two faults in the follower's part. It went back to the chunk that it had pruned in part, and so never pruned again if the archive had lost that one. And an unmounted volume did not count as a miss.
It now begins where members do, and also after any unmount.

**Tests.** `what_is_kept_is_read_back_again_after_an_unmount`, `a_chunk_that_is_pruned_in_part_is_not_read_back_again`, `what_is_kept_before_a_chunk_that_was_long_missed_is_looked_for_again`, `what_is_kept_before_a_chunk_that_was_long_missed_is_read_back_again`.

**Rejected:** to do so after every miss. With a short retention, most chunks are due before they are written, and each would have its whole file read again.

**Cost.** After such a miss, a node reads up to a log file's worth of chunks again, at no more than 64 a second.

**The limit.** With no miss, a chunk is still looked at when it is due, and goes with its file (X4). Under little load that can be hours later. A loss in between is like one after pruning, against which `archive_copies` helps.
To look only when the file is due, the gate would have to know the stores' files. That was not tried.
By reading, a follower does not count the time in which it could not write a chunk as a miss.

**Still open.** A follower that restarts begins at the chunk that it has pruned in part, as it did before, and a third tester saw that stop its pruning. The thing to try is the members' note of the last confirmed height
(`known_issue_a_restarted_follower_waits_for_a_chunk_that_it_has_pruned_in_part`).
