# 3373. Bug: One unpaid order cost the report while the members were down

**Found by** an independent tester, in [the fix that added orders to the report](3357-bug-reconcile-left-out-orders-and-said-pending-falsely.md). `reconcile` exited with 1 and wrote nothing, although the ledger answered.

**Cause.** What the ledger lacks is looked up at the members, and their failure ended the run.

**Fix.** That line is `unknown`, which permits nothing, and the command exits with 5. A false proof from a member still ends the run.

**Test.** `reconcile_reports_an_unpaid_order_while_no_member_answers`.

**Cost.** None.
