# 2143. Bug: a member whose clock the ledger disputed gave no reason

**Found by** an independent tester ([2098](2098-leads-and-a-review-of-the-fixes-from-1800-on.md)).

**Seen.** For 30 s after a start with a clock far ahead of the ledger's, a member neither proposed nor voted (T5). It said `stalled`, and logged nothing.

**Cause.** The replica's status did not have that state.

**Fix.** It logs an error, and `/readyz` says `clock_disputed`, also while the others carry on without it. Those 30 s are the operator's only time to correct the clock.

**Tests.** `a_member_whose_clock_the_ledger_disputes_says_so_until_it_goes_on`, `a_member_whose_clock_is_disputed_gives_that_reason`.

**Cost.** Such a member is not ready for those 30 s, even if it is the ledger's clock that is wrong. Clients are still told `stalled`.
