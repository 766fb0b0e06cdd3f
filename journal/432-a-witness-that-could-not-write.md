# 432. Three faults of members as witnesses

A review of the code suspected all three, and each was real.

**A member vouched with less than it had shown.** If a write of `ledger-seen` failed, the member logged that and showed the new round or receipt all the same, so it counted towards a quorum.
The file still said that it was complete. After a restart the member vouched for an old copy of the ledger that lacked that receipt, which breaks step 2 of the argument for G22.

It now removes the file first, and so restarts as a wiped member does. If that fails too, it shows nothing newer, and stops before a vote that needs the round. The mark that a mirror has found the directory old is saved by the same rule.
Test: `a_member_that_could_not_save_what_it_has_shown_does_not_vouch_after_a_restart`. Cost: a member stops if it can neither write nor remove that file.

**A wiped member never backed up older rounds**, if it had one from a block or a peer, and restarted before the ledger had answered it. A start took the first run of rounds in the file for all that the ledger had sent.
It now asks from the first round that it lacks among the newest 8,192 (`a_start_asks_for_the_rounds_before_one_that_came_from_a_block`).

**A full backup leaves a catch-up stuck**, as an independent tester had shown with 37 MB forced while two of four members were down. This stays open, and G22f now says so.
The ledger must go on forcing while the log absorbs nothing (P8), for any length of time, so every bounded backup fills. An unbounded one would let any stranger fill the members' disks during an outage.
Keeping the slots on disk only would allow a larger bound, and we did not build that. Test: `known_issue_a_member_whose_backup_is_full_keeps_no_more_forced_transactions`.
