# 3501. Bug: one call turned off the wait for witnesses for good

**Found by** an independent tester.

**How it showed.** While no honest member was present, a Byzantine one showed a forged draft that ended in round 2^60. Until the ledger restarted, every receipt left at once with no witness, and one was lost with the machine.

**Cause.** The draft passed unverified ([3201](3201-bug-an-unchecked-signature-passed-for-a-retired-one.md)). And the position up to which receipts may leave followed the word of the members that were present, had no upper bound, and never falls.

**Fix.** A member's word counts only as far as the ledger has written when it calls (G22h). The fix of 3201 keeps a forged draft, and its rank, out of the call.

**Cost.** None.

**Test.** `a_member_that_alone_is_present_cannot_release_what_is_not_written_yet`, which signs the draft with the true key, so that it does not rest on the other fix.
