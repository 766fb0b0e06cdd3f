# 3300. Bug: a restart dropped what the committee confirmed after its window

**Found by** an independent tester, who followed the manual on real processes.

**Seen.** Every member had lost one batch. After the window the old members ran again, as the manual allowed, and confirmed payments. `sign --abandon` then succeeded, although each signer's disk had those batches. Their holders had had no window. A second plan was refused in favour of the first.

**Cause.** Only what all signers see alike could void a notice: the plan, and what was presented in its window. `sign` read the member's own disk, and only printed a count.

**Fix.** One rule, Z10: a restart keeps every confirmation that it can see. The closing header still depends only on shared facts, but each operator's command refuses for itself. `approve` refuses a plan that lacks transactions of its disks. `sign` builds a second bridge from its own batches and from everything presented since, and refuses if that keeps more, or if its member has run since the notice. A later plan's surviving batches now void an earlier notice too.

A refusal alone could stop a network for good. Members that lost their disks sign first and see nothing, so f+1 may be sealed before anyone refuses, and no other plan can then get a quorum. A holder can also present after every window. So `--drop-confirmations` overrides it, what conflicts never counts, and a sealed member can always repeat its shares. The manual has everyone list before anyone signs.

| option | verdict |
|---|---|
| Let late presentations into the bridge | Signers read the ledger at different times, and would seal themselves for different headers. |
| Refuse in `submit` too | A quorum is sealed by then, so nothing more can be kept. |
| Refuse whenever a signer has a batch that the plan lacks | After a fork no plan can keep both sides, so that never ends. |

**Cost.** `sign` reads the rounds and builds the bridge twice when it has anything more to offer. A second plan costs another window. A script that signed past such a loss now needs the flag.

**Tests.** `what_members_confirm_after_the_window_gets_a_window_of_its_own`, and for the override `a_late_holder_gets_a_second_window_and_cannot_block_the_restart`.
