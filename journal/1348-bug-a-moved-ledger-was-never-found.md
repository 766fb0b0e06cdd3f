# 1348. Bug: a moved ledger was never found

**Seen.** An independent tester moved the ledger by a plan, and gave up the old address. With every member up, 11 of 13 calls failed as unreachable.

**Cause.** Calls to the ledger learnt closing proofs only from that ledger. Python did better only because it probes the members when it starts.

**Fix.** In all three SDKs, a call that the ledger does not answer has the members asked for closing proofs, and is made again at any new address. A URL that the caller gave is never left.

**Cost.** While the ledger is down, each client asks every member once in 10 s. In Rust and Python, that call fails up to 3 s later if a member hangs too. TypeScript also asks when the ledger takes over a second.

**Test.** "a ledger that has moved is found through the members", in each SDK.
