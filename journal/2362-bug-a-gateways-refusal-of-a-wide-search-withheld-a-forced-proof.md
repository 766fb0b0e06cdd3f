# 2362. Bug: a gateway's refusal of a wide search withheld a forced proof

**Found by** an independent tester. [2282](2282-bug-a-limit-on-ranges-was-waited-out.md) left it. The follower was down, and a gateway refused searches of over 10 blocks with no JSON-RPC error, as with a 504 in HTML. Neither Python nor TypeScript had a forced proof after 75 s.

**Cause.** Python took a body that was not JSON for no answer at all, and so never halved the range. TypeScript took any such refusal for a rate limit, waited 7 s before each halving, and began again after 30 s.

**Fix.** Both halve the range at once. Of the HTTP statuses, only 429 is waited out.

**Tests.** "A search that a gateway refuses is halved", in both SDKs.

**Cost.** After a gateway's passing 502 or 503, TypeScript repeats the whole attempt, where it repeated the one call. For 503 that was a bug: see [2364](2364-bug-a-gateways-503-was-not-waited-out.md).
