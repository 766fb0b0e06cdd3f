# 1603. Bug: a member that was behind judged by old limits

**Found by** an independent tester.

**Seen.** A member that was catching up called a payment `oversized`, which a later committee with a higher limit had confirmed.

**Cause.** The limit was checked on arrival, before the member's own state.

**Fix.** A member that is behind (R7) gives that reason in place of `oversized` or `lifetime_too_long`. A replica whose epoch has just closed says `catching_up`, and not `malformed`, of what only the next limits allow.

**Test.** `a_member_that_is_catching_up_does_not_say_oversized` was the known issue.

**Cost.** A transaction that really is too large is sent to another member before its client learns that.
