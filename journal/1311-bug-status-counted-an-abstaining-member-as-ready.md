# 1311. Bug: `status` counted an abstaining member as ready

**Seen.** An independent tester restarted a member. For up to 10 s its `/readyz` said `abstaining`, while `larkspur status` said that all four were ready. That is the runbook's signal for the next restart.

**Cause.** The public status had no such field, and the command also ignored `voting`.

**Fix.** The status has `abstaining`, in gRPC and JSON. The command names and counts each member as its `/readyz` would.

**Cost.** Just after a restart of over f members, `status` can fail for one view. It still cannot see that a member of 0.2.0 abstains.

**Test.** `status_does_not_count_an_abstaining_member_as_ready`, which was first an expected failure.
