# 3505. Bug: disowning a lost receipt voided those before it

**Found by** an independent tester, in the fix of [3500](3500-bug-an-old-copy-took-the-slots-of-a-lost-run.md). No release had it.

**How it showed.** All members held 20 slots of the open round. One more receipt left while they were down, and the ledger was then restored from a backup.
Its catch-up could not end, so the operator started it with `--disown-once`. All 20 slots were given again.

**Cause.** Offered slots were written only once their chain reached the last receipt, the round's end, or a draft beyond that receipt. If nobody had the last slot, the others stayed in memory, and the next start disowned them with it.
That held whether the receipt was noted or shown by a client, and also for a final round, or a receipt of a later round.

**Fix.** If nothing leads to the end of a catch-up and nothing has come for 2 s, the ledger writes the next slots as far as members stand behind them (`slots_that_members_hold` in `writer/offered.rs`, G22f).
That is f+1 members with a receipt or round that covers the slot. Or it is f+1 with that or a draft, if they make a quorum with the members that show nothing for the slot.
So a member's call that offers nothing now reaches the writer too.

**What would not have worked.** Counting only receipts. A member that has a slot's draft is not woken for its receipt, so the last slots that a quorum has synced would still be lost.
Counting any f+1 drafts would not do either: a member that was down throughout a run holds the draft of the run before, and a liar can join it.

**Cost.** These slots are written 2 s after the last progress. Those that members hold only as drafts also wait for a quorum to call, and up to 15 s for the other members. A start with `--disown-once` before then loses them.

**What is left.** Slots that at most f members hold are disowned with the lost one. With at most f members faulty, wiped or down, no quorum had synced them.
A member that is down and a liar may together be more than f, and can then keep drafted slots from being written until the first is back.

**Tests.** The six in `unfinished_catch_up.rs`.
