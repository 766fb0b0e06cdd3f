# 1884. Bug: two more uses of the pinned committee's limits

**Found by** an independent tester, by reading ([1798](1798-leads-left-by-the-later-testers.md)).

- Rust's `Stream::sign` saw no room for a predecessor's id in a payload within a raised limit, so each such transaction waited for the one before it. It now goes by the newest committee.
- Python's and TypeScript's wallets refused a lifetime within a raised limit when they were opened, before a new process could know of it. They now judge it when they sign, after asking for closing proofs, as for a payload.

**Tests.** `a_stream_names_the_predecessor_of_a_payload_within_a_raised_limit`. In both other SDKs, "a new process signs with any lifetime that the network allows" also runs on a network that has raised the limit.

**Cost.** A lifetime that is too long is the same error, but from the first `pay`.
