# 1566. Bug: a copy with zeros took the place of a last copy

**Found by** an independent tester, after [1551](1551-bug-an-interrupted-copy-took-the-place-of-a-last-copy.md).

**How it showed.** A copy of one directory had zeros within an old file, and that batch had rotted in the other. The ledger started, and its operator would have deleted the original. Our test showed the same for an old forced transaction.

**Cause.** A start looked only for the holes that a copy from front to back can have.

**Fix.** If `pairing` does not fit, the start compares every record, and reads all of the shorter store (G23a). It asks the other store only for what fails, as one intact copy is enough.

**Tests.** `a_copy_with_zeros_within_an_old_file_does_not_replace_the_last_copy_of_a_batch` and `a_copy_with_zeros_within_an_old_round_does_not_replace_its_last_copy`. The tester's script was not run again.

**Cost.** A move to a prepared copy keeps the ledger down for a read of one store, and two of its own files. So does a start that has set an unreadable file aside (G20a). That was not measured, and a start that is interrupted reads from the beginning.
A record that both directories have already lost needs the operator's word at each move.

**What stays open.** The first start after 0.2.0 has no `pairing`, and does not read everything. That is a choice: every upgrade would otherwise stop forcing for that long. It is a known issue.
