# 2364. Bug: a gateway's 503 was not waited out

**Found by** an independent tester of [2362](2362-bug-a-gateways-refusal-of-a-wide-search-withheld-a-forced-proof.md). The follower was down, and a gateway allowed five calls a second and refused others with HTTP 503, as nginx does by default. TypeScript had no forced proof after 50 s, where it took 2 s before that change. Python and the command line had none either.

**Cause.** Of the HTTP statuses, only 429 was waited out. An attempt takes about 13 calls, failed at the first refusal, and the next began again.

**Fix.** TypeScript and Python treat 503 as they do the code -32005: they wait it out, except in a half of a wide search.

**Tests.** "HTTP 503 is waited out, in a call and in a whole search" failed in both SDKs without the fix. "HTTP 503 is not waited out in a half of a search" guards 2362.

**Cost.** A search that a gateway refuses with 503 for its width is first halved after 7 s. A call to a gateway that says 503 because its node is down fails after 7 s of pauses, and not at once.

**Still open.** Rust has the same gap, which 2362 did not cause. No fix was tried, for lack of time to test a rule that members and followers share. `known_issue_the_command_line_does_not_wait_out_a_gateways_503` shows it, beside a test that passes with 429.
