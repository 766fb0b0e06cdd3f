# 1986. Bug: with no founder and no ledger, nothing said how to change the committee

**Found by** an independent tester. `epoch plan` said `unreachable`, and advised `larkspur dev`. The manual says that a change goes through with the ledger down.

**Cause.** The first committee file then names no address that answers. `--closing-proofs` supplies the later ones, but the only source that its help names is `epoch fetch`, which fails in the same way.

**Fix.** Every member has that file in its data directory. The `epoch` commands' error and the manual now say so. Only the advice has changed.

**Test.** `with_no_founder_and_no_ledger_a_change_goes_through_as_the_error_advises`, which takes all four steps.

**Cost.** None.
