# A late member stopped a ledger that had caught up

**Found by** an independent tester.

**How it showed.** The ledger died while it forced, came back on old copies, caught up from three members, and gave the next slot. The fourth then called, and the ledger wrote `out-of-date` and exited, at every start.

**Cause.** A client got its receipt only once a quorum had it, but each member got a real receipt at once. The ledger could not tell that one from a client's.

**Fix.** Members get a draft ([1220](1220-bug-a-restored-ledger-signed-a-served-round-again.md)). One that the ledger has gone on without is disowned.
After a second loss, the late member's draft can meet its rival, which may have been released. So a draft names the start that signed it, drafts are taken only once members have called, and the later start wins.
That goes by the ledger's wall clock. A draft whose holder withholds its transactions is given up once a quorum is without it, so a faulty member can no longer hold up a catch-up with a receipt that never left.

A tester broke the first version of that rule twice. A clock that was slow while the ledger booted let one member's stale draft beat three members' released one, which lost a receipt. And one member with a later draft, but no backup, held up the catch-up for good.
So a draft that a quorum is without now ranks last, equal drafts of different starts count as one, and the clock is read only for the first draft (`one_members_draft_of_a_later_start_does_not_outrank_that_of_a_quorum`).
A clock that is still behind an earlier start's by then can decide wrongly after a second loss, if only a bare quorum calls. A number for each start that a quorum has synced would close that, and is not built.

**Tests.** `a_late_member_that_alone_had_heard_of_a_slot_and_a_round_does_not_stop_the_ledger`, `after_a_second_loss_the_draft_of_the_later_start_wins_whoever_calls_first` and `a_draft_whose_transaction_is_withheld_is_given_up_only_once_a_quorum_is_without_it`.

**Cost.** A member that is disowned empties its backup, and gets back only the slots of the last two rounds.
