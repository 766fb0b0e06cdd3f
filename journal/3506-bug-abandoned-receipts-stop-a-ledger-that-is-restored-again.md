# 3506. Bug: abandoned receipts stop a ledger that is restored again

**Found by** an independent tester of the fixes to the ledger's catch-up. It is open, and 0.3.0 has it too.

**Seen**, in three runs of three. Five receipts reach only two of four members. The ledger is lost, and is started with `--disown-once` while one of the two is away. The round closes with other slots. The ledger is lost again, and is restored from the same backup. The member that was away returns, and so does the other on an old disk, 5 s before the rest.
The ledger writes the five abandoned slots. When the true history comes, it exits as `out of date`, and so does its next start. No wrong answer was seen.

**Cause.** `writer/offered.rs` takes f+1 members' word as proof of the history, and does not wait for a quorum. But an honest member's receipt may be of a copy that was abandoned while it was away. By reading, `slots_that_members_hold` has added a second way to that, in which the true final round is already known.

**Fix.** None was tried. The idea is to write such slots only once the members' batches are posted, as the one that absorbs the round brings its true slots.

**Test.** None yet.
