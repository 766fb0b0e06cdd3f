# 570. Members with lost logs replayed the whole history

**How it showed.** An independent tester took `data` from a quorum of members with mirrors, and restarted them before the ledger. Each then fetched every batch from height 1, and nothing settled meanwhile.
With one old batch damaged in both of the ledger's directories, they stayed at height 2 for good, and 20 confirmed payments of 20 did not settle.

**Cause.** Nobody showed a certificate, so there was no goal for the search for a start (R4), and the members joined with height 1 as their start. The ledger's certificate came later, but a member that had joined never searched.

**Fix.** That start is now provisional. If the first certificate comes while the log is still lost and nothing is derived, the member joins again, and searches.
It does what it would do after a restart, or had the certificate come in time, so the rule is safe for the same reasons. No message or format changes.
The ledger's batch 1 must not overtake its certificate, so a member asks the ledger for that batch only after its first answer. The mirror's copy is read at once, as before.

**What we rejected.**

| design | why not |
|---|---|
| Do not join until there is a certificate or the ledger answers. | A young network restarts from its mirrors' copies or blocks, and would have come to need the ledger. |
| Search from the mirror's newest copy. | A full or new mirror has none, and the search may need settled batches where the blocks would have been enough. |

**Tests.** `members_that_joined_with_lost_logs_start_midway_once_the_ledger_answers` and `a_late_search_for_the_start_survives_another_fault`, in the simulator. Both failed without the fix.
The simulator's ledger always shows its certificate first, so only the tester's script, with real processes, has exercised the order of the two answers.

**Cost.** One more round of reports, in this case alone. A member whose mirror still has batch 1 starts there, as before.

**What is left.** Another independent tester put one member's `data` back from an early copy, while the other three lost theirs, and started the ledger 6 s after them. The first certificate was then that member's old one.
The three started at height 1, and their logs were no longer lost when the ledger answered. With one old batch damaged in both of the ledger's directories, 20 payments of 20 had not settled after 45 s. With the ledger started first, they started at 546 and all settled.
It was the same before this fix. By the code, a Byzantine member could show such a certificate too. We have not tried a fix, such as refusing a goal far below the member's own tip until the ledger answers.
`known_issue_an_old_first_certificate_makes_members_with_lost_logs_replay_the_history` shows the early start, but not the stop at a lost batch.
