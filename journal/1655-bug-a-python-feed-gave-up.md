# 1655. Bug: a Python feed gave up where the others wait

**Seen.** An independent tester read from a `--settled-only` follower, whose log stands still for a round of a minute. The feed raised `unreachable` after 30 s.

**Cause.** It shared `deadline_s` with submissions.

**Fix.** It waits, as in Rust and TypeScript, and logs one warning at that time. **Cost.** A program that relied on the error must put its own timeout round the feed.

**Test.** `test_a_feed_waits_while_the_log_stands_still`, which was first an expected failure. Two tests that waited for the error now wait for the warning, and require that the feed has not ended.
