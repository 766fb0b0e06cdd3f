# 233: A round was due before it could be absorbed

**How it showed.** With the ledger's clock two minutes ahead, honest leaders lost their views.

**Cause.** A final round was due work from the moment that it arrived (T4). But no block may absorb it before log time reaches its close (B3), and voters keep log time near their own (V7).
A round that did not follow the last one was due too, and leaders proposed blocks with it that were invalid.

**Fix.** A round is due only if B3 allows it next, and from when the committee's time reaches its close. Leaders propose no other.

**Tests.** `a_round_that_closed_in_the_future_is_due_only_from_then`, and `a_round_that_does_not_follow_the_last_is_neither_due_nor_proposed`.

**Cost.** None. Such a round's forced transactions still wait for its close.
