# 1322. Bug: a refilled mirror lacked the closing proofs

**Seen.** An independent tester closed an epoch while the ledger was down, emptied the running members' mirrors, waited for their gauges, and deleted every `data`. All members then waited for a closing proof for ever, and 148 of 162 confirmed transactions never settled. One flipped bit in that file on each member did the same.

**Causes.** The store's check of presence did not know the file. And a member without it only asked other nodes, although the closing batch was in its own log.

**Fix.** The store keeps the file's contents in memory, writes a copy that differs again, and counts a missing one in the gauge (W21). A member looks for the closing batch in its own log, by bisection, at its start and whenever it asks others (N6). A follower also writes its file again if that is lost.

**The other small files.** The manifests, safety files, `log.end` and `openings` were restored and counted already. The ledger's were restored, and are now counted ([1321](1321-bug-the-ledgers-gauges-showed-an-emptied-directory-as-whole.md)). Runs of ids, trees and a follower's `settled-closing` are derived. A follower's alarms and held proofs have one copy, and are not written again if they are deleted.

**Cost.** After the first change of epoch, each node reads one more small file about once a second.

**Tests.** `closing_proofs_are_back_in_either_directory_once_the_gauge_is_0`, `closing_proofs_that_no_file_has_are_taken_from_the_log` and `closing_proofs_that_are_lost_while_it_runs_are_written_again`.
