# 1305. Bug: `epoch submit` reported a failure of a plan that was carried out

**Seen.** An independent tester stopped every node for 2 s while the command waited. It exited with 1, although the epoch had closed. An operator who believed that could switch off seated joiners.

**Cause.** One poll that reached nobody ended the wait.

**Fix.** It polls until its timeout, and then exits with 5, for an unknown outcome. Its message no longer says that the epoch has not closed, which it cannot know.

**Cost.** None.

**Test.** `an_outage_does_not_make_a_submitted_plan_a_failure`. Without the fix, the exit code is 1.
