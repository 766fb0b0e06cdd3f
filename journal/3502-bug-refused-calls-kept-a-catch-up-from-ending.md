# 3502. Bug: refused calls kept a catch-up from ending

**Found by** an independent tester.

**How it showed.** Two Byzantine members of ten each showed a restored ledger a true draft, in a call with a bad start number, and went silent. The ledger waited for that draft's transactions for good, though the other eight had called without it.

**Cause.** It compared the number of a draft's holders with the number of callers beyond a quorum. That is right only if every holder counts as a caller, and a call that is refused or broken off halfway makes a holder that does not.

**Fix.** The writer gets the set of callers, and counts those that hold no such draft, as G22f says. The choice between rival drafts uses the same count.
Verifying the whole call first would not have been enough, as a caller can also hang up between the two steps.

**Cost.** None.

**Test.** `a_draft_in_a_refused_call_is_given_up_once_a_quorum_has_called_without_it`.
