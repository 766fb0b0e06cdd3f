# 1922. Bug: a slow clock at the ledger put log time back

**Found by** an independent tester. It is a regression of [1618](1618-bug-members-had-no-second-opinion-on-a-jump.md).

**Seen.** After an outage of 40 s, the ledger's clock went on from where it had stopped. Members with right clocks certified with log time 40 s behind, and a transaction that had expired 30 s before was confirmed and settled.

**Cause.** A member that started far ahead of the ledger took that for a jump of its own clock. During a doubt it goes by the time before the jump, which was here the ledger's. So one clock set log time.

**Fix.** No member goes by the ledger's clock. While its own time is unconfirmed and over 10 s ahead of the ledger's, it neither proposes nor votes, and marks its answers as unconfirmed (T5).

**Test.** `a_ledger_whose_clock_is_wrong_holds_a_member_back_for_one_doubt_at_most` had required the bug, and now forbids it. The tester's script passes.

**Cost.** In that case nothing is confirmed for 30 s, as 1618 had already claimed. A member that joins a running committee does not wait.
