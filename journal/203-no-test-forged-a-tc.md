# No test noticed if a TC's signatures went unchecked

**How it showed.** With the check removed from `Authenticator::tc`, every campaign and test still passed. The code was right, and the tests were not enough.

**Cause.** No attacker ever forged a timeout.

**Fix.** `a_forged_tc_does_not_make_a_member_abandon_an_early_share` offers a real replica a TC with one false signature, in each place in turn.
Without the check it abandons its share, and evidence names it. `testing/sim/plant-bugs` plants that bug as `unsigned-tc`.

**Cost.** None.
