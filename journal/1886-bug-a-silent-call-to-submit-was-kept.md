# 1886. Bug: Python and TypeScript kept a call to `Submit` that had fallen silent

**Found by** an independent tester, with a proxy that lost the open calls and still answered pings. Thirty seconds later, with four healthy members, none of 54 submissions was confirmed. Rust confirmed all.

**Cause.** Silence only made a submission ask another member. Python never ended the call, and TypeScript only once nobody waited on it.

**Fix.** Both end a call that owes an answer and has sent nothing, not even a heartbeat, for 10 s. Its transactions are sent again.

**Tests.** "A call that has fallen silent is replaced", in each.

**Cost.** A member that is frozen for longer gets its transactions again.

## A server that uses the client's own words

Each SDK's submitter, and Python's and TypeScript's feeds, now meet a member that sends every code with each of the client's own texts, as Rust's feed already did. Those two read the texts from their source. The tests found nothing.
