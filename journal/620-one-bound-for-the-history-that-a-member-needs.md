# 620. One bound says which history a member needs

**The problem.** Three rules each had their own idea of which batches matter.

- An empty log started where a checkpoint said that all earlier ids had expired. A Byzantine quorum writes checkpoints, so it could hide a live id from a wiped member,
  which would then sign a second position for it. With epochs, every new member starts like that.
- Pruning went by the expiries in each file.
- A member waited for every damaged batch, however old ([571](571-a-member-waits-for-ids-that-it-may-forget.md)), and pruned nothing meanwhile.

**Chosen.** `HistoryBound` (R18). Let C be the close that the last settled batch has absorbed. A batch is needed if it is unsettled, or if its log time plus the greatest lifetime reaches the second of C.
Log time is in the header, and each entry is checked against it, so no signer can move the bound without making its own proofs invalid.

| option | why not |
|---|---|
| Start by log time, and prune by expiry as before | Peers with a short retention would lack the start, so every wipe would need the ledger. |
| Start at the first batch that is needed | Its header does not show that the one before is not. Members keep one more batch, the last below the bound, and that is the start. |
| Raise the floor when a member stops waiting for a damaged batch | It needs a durable record and the settled batch's checkpoint, which may be damaged too. Nothing is deleted, so neither is needed: see below. |

**Not waiting.** We planned to stop waiting at the settled bound, as 571 feared that going by S5 could give a second position. That fear was wrong. The index fails, and never says "new", for an id that
could be in an unreadable batch. Whether the member waits decides only whether such a failure can happen. A running log only grows, so it asks for no id before its own last close, and a start on a shorter log
asks the question again. Pruning does delete, so it goes by the settled close. A damaged run is now rebuilt without a damaged batch on members too, as it was on the ledger.

**What the work found.**

- The search and the fetched log need not be one chain. A quorum could answer probes with a late close, and then serve batches with an early one. So a member derives nothing until its *own* log has absorbed a close that puts its start below the bound.
- Members did not check that a forced transaction keeps the greatest lifetime. The bound rests on that, so they now halt if it does not. Verifiers already refused such a proof.
- The duplicate check compares whole seconds, so the bound is rounded to one.
- The search's stage for a pruned last settled batch went, as that batch is now always needed.

**What it does not fix.** A share vouches for all earlier headers, at any distance. So a quorum that has certified an invalid history before a member's start can still have that member named, with a voucher.
Only a change to evidence would prevent that.

**Cost.** Members keep, and an empty one fetches, up to one greatest lifetime more of the log: 5.2 GB at 40,000 transactions a second and the default of 5 minutes. The default retention of an hour already kept it.
`bench` keeps only seconds, so it now allows a lifetime of 2 minutes, the least that leaves its load as it was.

**Evidence.** The simulator's oracle was changed first, and failed 9 of the first 40 seeds on the old rule. On the new rule, 416 drawn seeds of the existing ranges passed, but **none started midway**: most runs end before the bound has moved.
So the seeds from 62,000,000,000 on delay their faults. The first 150 pass, with 113 midway starts, and the 22nd catches the planted bug `bound-without-lifetime`.
Four members whose logs `df182bc1` had pruned by the old rule carried on, and one of them then recovered from an empty disk.

**A wrong turn.** The search first began its bisection at the last settled batch, which saves a probe at most. That failed `a_committee_that_needs_members_which_are_far_behind_recovers_within_the_bound` by 49 ms.
The test plays five seeds of a scenario in which a quarter of all seeds miss the bound (a known issue), so it is likely to fail after any change to the probes. The search now begins where it always did, and the test passes unchanged.
