# 1656. Bug: an outage crashed the market maker

**Seen.** An independent tester killed all members for 40 s. The example died with a traceback, and reported no quote's fate.

**Cause.** Its feed gave up ([1655](1655-bug-a-python-feed-gave-up.md)), in the task group that also quotes.

**Fix.** That entry's. Since the feed now waits, the example bounds its own two waits for it. **Cost.** None.

**Test.** That entry's test covers the cause. The tester's script, which takes 100 s, passes.
