# A ledger that woke from a suspension forced a transaction that had expired

**How it showed.** An independent tester held the ledger and its monotonic clock for 40 s, as Linux does in a suspension. It then gave a slot to a transaction that had expired 30 s before, and refused a fresh one.

**Cause.** The steady clock of G25 was `Instant`, so the suspension looked like a false jump of the wall clock. Members had had the same bug.

**Fix.** The members' `Uptime` has moved to `larkspur-api`, and the ledger uses it. So does a follower, to tell `catching_up` from `stalled`.
The ledger's other timers stay: they time waits, which a suspension only lengthens. So the first round after one may close up to a round late.

**Test.** `a_suspension_is_not_taken_for_a_jump`.

**Cost.** None. A virtual machine whose host stops every steady clock still sees a jump, and doubts it.
