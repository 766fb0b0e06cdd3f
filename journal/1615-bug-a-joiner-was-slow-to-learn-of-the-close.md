# 1615. Bug: a joiner was slow to learn of the close

**Found by** an independent tester.

**Seen.** The member from which a joiner read the log froze as the epoch closed. The next quorum needed the joiner, and clients waited over 2 s.

**Cause.** A member asks for closing proofs after 300 ms only while it holds a *submitted* plan, and plans are submitted to seated members alone.

**Fix.** A member without a seat does so while it holds any plan.

**Test.** `a_joiner_soon_asks_whether_the_epoch_has_closed` was the known issue.

**Cost.** On an idle network, such a joiner calls one member and the ledger two or three times a second until the plan ends.
