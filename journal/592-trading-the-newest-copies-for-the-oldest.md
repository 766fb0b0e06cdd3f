# 592. Trading a mirror's newest copies for the oldest: tried, and not kept

**The bug, which stays open.** An independent tester found it. 600 posted transactions overflowed the mirrors. Then both of the ledger's directories went back, it refused posts, and every log was lost.
None of the 600 settled. Had they never been posted, 441 would have. [Journal 590](590-a-nonce-for-the-posted-height.md) covers only a mirror that overflows after the ledger has gone back.
The test is `known_issue_a_mirror_that_has_overflowed_does_not_follow_the_ledger_back`.

**Cause.** A pass copies only into free room, or the room of posted copies. Once the posted height has fallen, no copy is posted. So the newer ones stay, though they cannot settle without those before them.

**What we built.** About 30 lines. After each pass but the writer's, a mirror with less than 256 MiB of room took the lacking unposted batches, oldest first. For each that the log had intact, it gave up newer copies,
newest first, and only those that the log had intact. Only copies above a gap went, so the run above the posted height never got shorter, and no pass undid a trade. The scenario of the test above then passed, and so did the rest of the store's tests of files.

**How it failed.** That argument is about the height that the member believes, which can be too low. The note of it is not synced, and one that is empty or damaged reads as 0.
We emptied the note of a mirror that had overflowed with posted batches, and started the store with no word from the ledger. It traded unposted copies for batches that the ledger had.
Losing every log would then lose confirmed transactions that survive today, with no old copy of the ledger involved.
`a_lost_note_of_the_posted_height_costs_a_full_mirror_no_unposted_copies` fails with the trade and passes without it.

**Not tried.** Trading only once the ledger has answered in this run would avoid that case. The height would still go stale if the ledger caught up and its answers were withheld.
We have no result for the trade with real processes.
