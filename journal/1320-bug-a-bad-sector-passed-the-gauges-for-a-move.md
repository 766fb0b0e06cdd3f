# 1320. Bug: a bad sector passed the gauges for a move

**Seen.** An independent tester made one sector of the ledger's `rounds` unreadable, waited until the manual's three gauges were 0, and replaced the other directory. Three final rounds were lost.

**Cause.** A read that failed in one copy was answered from the other, and only logged. The scrubber then called the file scrubbed. A member's scrubber dropped a failed read of its mirror in the same way.

**Fix.** Each copy counts its failed reads, and is in `missing_copies` until the scrubber has read all of it without one. If a second pass fails too, a new file gets every record from whichever copy has it, and takes the name (G24b). A member's file that the scrubber cannot read awaits a resync, and so counts in `unmirrored_batches` (W20).

| option | verdict |
|---|---|
| Write the record over the bad sector. | Reasoned only. A write of part of a page first reads that page, which fails too. |
| Copy the other file. | Reasoned only. It may have rotted where the unreadable one is intact. |
| **Write a new file, record by record.** | Chosen. Appends wait only for its last records. |

**Cost.** After one failed read the ledger reads that whole file again, at up to 8 MiB a second. Our first version also made it not ready meanwhile. On a disk that kept failing it was then never ready, although it answered everything.

**Not covered.** A member does not replace a log file that it cannot read. Its gauge stays up, and its log names the file, until that disk is replaced.

**Tests.** `a_copy_that_fails_a_read_is_counted_until_it_is_replaced_and_scrubbed`, `a_copy_that_fails_a_read_stays_if_the_other_lacks_a_record` and `a_file_that_the_scrubber_cannot_read_in_the_mirror_counts_as_unmirrored`.
