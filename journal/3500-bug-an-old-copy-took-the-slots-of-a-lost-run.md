# 3500. Bug: an old copy took the slots of a run that was lost

**Found by** an independent tester, twice.

**How it showed.** The ledger was lost twice, and one Byzantine member had kept signed slots that the first catch-up went on without. It offered them to the second.
With the honest members' draft beside them, they took the slot of a payment that had a receipt. With no draft, they were written into a round that had closed otherwise, and the directory was marked out of date for good.
Rival slots also made the ledger forget the drafts of whichever start their caller named, and go on without a released slot.

**Cause.** Slots are signed before their release, so their signature does not say which history they are of. The catch-up took that from the draft which the same caller showed, or did not show.

**Fix.** What a caller shows no longer says anything about its slots. Offered slots are held in memory, by the digest of their chain, and are written only once the chain reaches a round's header, a receipt or the chosen draft (`writer/offered.rs`, G22f).
A draft is rejected only if the chain that ends in its own digest contradicts the directory. Each caller is asked for the slots after those that it has just offered, so members need no change.

Writing the tests showed one more case: a liar's longer draft hid the header of a round that honest members held only in their drafts, and the catch-up never ended. The header is now taken from any draft of the chosen history.

**What would not have worked.** Taking a chain as soon as its last slot matches a receipt. A receipt names one transaction, and a liar can force the same one into the same slot of both runs.
Members drop a draft once it is released, so they then hold nothing signed that tells the chains apart. The ledger therefore takes the word of f+1 members, or the only chain after a lull.
Having members keep a digest of released slots would be exact, but the files that 0.3.0 wrote have none.

**Cost.** A catch-up holds up to one inbox (6 MiB) in memory for each lost run that signed slots of the open round, and asks for them again after a restart.
It takes 2 s longer if at most f members hold the last receipt. With rival chains to one receipt it waits until f+1 members are behind one.

**What is left.** The lull is a timing assumption. If no honest member offers the true slots within 2 s after the waits for members, a liar's chain to the same receipt is the only one, and is taken (`known_issue_rival_slots_that_lead_to_a_receipt_are_taken_if_nobody_offers_the_true_ones`). Refusing it would also keep a ledger down whose only true copy of the slots is with fewer than f+1 members.

**Tests.** In `lying_witnesses.rs`: the three `slots_of_an_earlier_run_do_not_...`, `rival_slots_do_not_make_a_copy_forget_the_drafts_of_honest_members` and `a_longer_draft_whose_slots_are_withheld_does_not_hide_those_of_the_same_run`.
