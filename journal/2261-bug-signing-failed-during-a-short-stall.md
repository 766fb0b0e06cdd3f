# 2261. Bug: a joiner could not sign during a stall of three seconds

**Found by** running the timed tests with every sync held for 3 s of each 20 s.

**Seen.** `joiners_that_restarted_after_signing_take_over_while_the_ledger_is_down` failed, as `epoch sign` exited with `catching_up` for a joiner that had said `standby` four seconds before.
Every test or script that signs for a joiner was open to that.

**Cause.** A member in standby counts as caught up only while its newest batch is recent. The joiner's log shows it behind for 1.8 s of the stall. The command asked once.

**Fix.** It waits up to 30 s for its member to catch up, and says so, as `epoch submit` already waits for the next committee. The member's check is the same, and so are the earlier tests.

**Test.** `a_joiner_signs_though_the_log_stands_still_for_a_moment`.

**The same mistake elsewhere.** `sdk/replace-members.sh` took the fingerprint from `larkspur status`, and ended if that found too few members ready at that instant. It now takes only the fingerprint.
With two members paused, it failed before, and now goes on once they resume.

**Cost.** For a member that is far behind, the refusal comes 30 s later.
