# 375. A POST took a heartbeat for its answer

**How it showed.** An independent tester sent the header `larkspur-heartbeats` over HTTP. The answer was `internal`, and the transaction was sequenced.

**Cause.** A POST is served by a stream, whose first response was a heartbeat.

**Fix.** A POST ignores that header. It costs nothing.

**Test.** `a_post_that_asks_for_heartbeats_gets_its_answer`.
