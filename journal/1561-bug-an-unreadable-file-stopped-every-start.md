# 1561. Bug: one unreadable file stopped every start

**Found by** a review. The other disk had a whole copy, and an operator still had to copy around the bad sector. A running member never replaced such a file.

**Cause.** A failed read is not damage (W15, G20), which is right with one copy. It was applied with two as well.

**Fix.** A member's two copies of a log file have the same frames, so it writes a new file from the other (W15a). The ledger's stores differ, so it sets the file aside, and starts as after a move (G20a).
Neither does so if the other directory is behind. Taking every failed read for damage would have let a passing error give up a last copy.

**Tests.** `a_file_that_cannot_be_read_stops_no_start`, `a_member_replaces_a_log_file_that_it_cannot_read` and `a_start_goes_on_with_any_one_file_that_has_a_bad_sector`.
Two more check that nothing is given up: `a_file_that_cannot_be_read_stays_if_it_has_a_last_copy` and `a_log_file_that_cannot_be_read_stays_if_the_mirror_lacks_its_frames`. No test fails reads of the ledger's own three files at a start.

**Cost.** A member with a mirror reads its newest log files and their spares once more at a start. A disk that fails every read has files written again at each pass. A failed write still stops a node, so that nothing rests on one disk.

**A wrong first try.** A member also did this on a disk that failed every read for a while, and so gave up its newest safety state beside an old mirror. The store's test of faults in turn caught it. It now acts only while that disk can read a manifest.
